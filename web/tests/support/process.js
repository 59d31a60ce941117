import { spawn } from "node:child_process";
import { once } from "node:events";

const MAX_LOG_CHARACTERS = 4000;

/** Starts a child process that ends with `stop()` or, at the latest, with this process. */
export async function startProcess(executable, args, { capturesOutput = false } = {}) {
  const child = spawn(executable, args, {
    stdio: ["ignore", capturesOutput ? "pipe" : "ignore", "pipe"],
  });
  await once(child, "spawn");
  let [log, output] = ["", ""];
  child.stdout?.on("data", (text) => (output += text));
  child.stderr.on("data", (text) => (log = (log + text).slice(-MAX_LOG_CHARACTERS)));
  const terminateChild = () => child.kill();
  process.setMaxListeners(process.getMaxListeners() + 1).on("exit", terminateChild);
  const exited = once(child, "exit").then(() => process.off("exit", terminateChild));
  return {
    pid: child.pid,
    hasExited: () => child.exitCode !== null || child.signalCode !== null,
    getLog: () => log,
    getOutput: () => output,
    async stop(signal = "SIGTERM") {
      child.kill(signal);
      await exited;
    },
  };
}
