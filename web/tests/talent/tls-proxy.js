import { execFileSync } from "node:child_process";
import { once } from "node:events";
import net from "node:net";
import { Transform } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";

/**
 * Serves `apiUrl` over TLS on loopback, with a self-signed certificate. The result's `uplinkBps`
 * limits what each client connection sends.
 */
export async function startTlsProxy(apiUrl) {
  const options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout - -subj /";
  const pem = execFileSync("openssl", options.split(" "), { stdio: "pipe" });
  const clients = new Set();
  const server = tls.createServer({ key: pem, cert: pem, noDelay: true }, (client) => {
    const { hostname: host, port } = new URL(apiUrl);
    const upstream = net.connect({ host, port, noDelay: true });
    const throttle = new Transform({
      async transform(bytes, _, callback) {
        if (proxy.uplinkBps < Infinity) await sleep((bytes.length * 8000) / proxy.uplinkBps);
        callback(null, bytes);
      },
    });
    clients.add(client);
    client.pipe(throttle).pipe(upstream).pipe(client);
    client.on("error", () => {}).on("close", () => upstream.destroy());
    upstream.on("error", () => client.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const proxy = {
    port: server.address().port,
    uplinkBps: Infinity,
    close() {
      server.close();
      for (const client of clients) client.destroy();
    },
  };
  return proxy;
}
