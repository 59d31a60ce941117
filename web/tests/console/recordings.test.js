// Isolated recordings of a real encoder, checked by decoding their files.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readdir, rm, writeFile } from "node:fs/promises";
import path from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";

import { createPage, launchBrowser } from "../support/browser.js";
import { Cluster, TRACKMESH_BINARY } from "../support/cluster.js";
import { buildTestPicture, buildTrackOperations, startEncoder } from "../support/encoder.js";
import { startProcess } from "../support/process.js";
import { retryAssertion, waitUntil } from "../support/wait.js";
import { ConsolePage } from "./console-page.js";

const PTS_MODULUS = 2n ** 33n;
const PRESENTATION_DELAY_US = 500_000;
const LEFT_HALF = { x: 0, y: 0, width: 0.5, height: 1 };

const processes = [];
let browser, cluster, tab, talent, crew, rootDirectory;

async function runTool(command, ...words) {
  const url = cluster.directors[0].api_url;
  const env = { ...process.env, TRACKMESH_DIRECTOR: url, TRACKMESH_TOKEN: cluster.token };
  const options = { env, encoding: "buffer", maxBuffer: 2 ** 28 };
  return (await promisify(execFile)(command, words, options)).stdout;
}

async function callHost(host, resource) {
  const headers = { authorization: `Bearer ${host.token}`, connection: "close" };
  const response = await fetch(`${host.api_url}/v1/${resource}`, { headers });
  assert(response.ok, `resource=${resource} status=${response.status}`);
  return response.json();
}

const getTimeUs = async () => (await callHost(talent, "clock")).timestamp_us;

async function startSource(host) {
  processes.push(await startEncoder(host, { picture: buildTestPicture("red"), toneHz: 440 }));
}

function waitForState(host, expected) {
  return retryAssertion(async () => {
    const { recordings } = await cluster.callSessionApi("recordings");
    const recording = recordings.find((entry) => entry.host === host.name);
    assert.equal(recording.state, expected);
    return recording;
  });
}

async function listFiles(host, track) {
  const { directory } = (await callHost(host, "status")).recording;
  const names = await readdir(directory).catch(() => []);
  const prefix = `${host.name}_${track}_`;
  return names
    .flatMap((name) => (name.startsWith(prefix) ? path.join(directory, name) : []))
    .sort();
}

/** Returns the decoded frames, each with its session time, from the file's name and its PTS. */
async function probeFrames(file) {
  const entries = ["-show_entries", "frame=pts,width,height,nb_samples", "-of", "json"];
  const { frames } = JSON.parse(await runTool("ffprobe", "-v", "error", ...entries, file));
  const startUs = Number(file.match(/_(\d+)\.ts$/)[1]);
  const startPts = (BigInt(startUs + PRESENTATION_DELAY_US) * 9n) / 100n;
  const toTimeUs = (pts) =>
    startUs + Number(BigInt.asIntN(33, BigInt(pts) - (startPts % PTS_MODULUS))) / 0.09;
  return frames.map((frame) => ({ ...frame, timeUs: toTimeUs(frame.pts), startUs }));
}

/** Waits until the latest file of `track` covers the next `durationUs`. */
async function waitForMedia(track, durationUs, host = talent) {
  const endUs = (await getTimeUs()) + durationUs;
  await waitUntil(`${track} is recorded`, async () => {
    const frames = await probeFrames((await listFiles(host, track)).at(-1));
    return frames.at(-1).timeUs > endUs;
  });
}

/** Adds to each picture the color of its left and right half. */
async function decodePictures(file) {
  const options =
    "-vsync passthrough -vf crop=iw:2,scale=4:1:flags=neighbor -pix_fmt rgb24 -f rawvideo -";
  const pixels = await runTool("ffmpeg", "-v", "error", "-i", file, ...options.split(" "));
  const nameColor = (at) => (pixels[at] > 128 ? "red" : pixels[at + 1] > 128 ? "green" : "black");
  return (await probeFrames(file)).map((frame, index) => ({
    ...frame,
    colors: `${nameColor(12 * index)} ${nameColor(12 * index + 9)}`,
  }));
}

/** Adds to each audio frame whether it has the tone. */
async function decodeSound(file) {
  const bytes = await runTool("ffmpeg", "-v", "error", "-i", file, "-ac", "1", "-f", "s8", "-");
  let offset = 0;
  return (await probeFrames(file)).map((frame) => {
    const samples = new Int8Array(bytes.subarray(offset, (offset += frame.nb_samples)));
    return { ...frame, hasTone: samples.some((sample) => Math.abs(sample) > 4) };
  });
}

before(async () => {
  [browser, cluster] = await Promise.all([launchBrowser(), Cluster.start({ hostCount: 2 })]);
  [talent, crew] = cluster.hosts;
  await cluster.submitChange([
    ...buildTrackOperations(talent.name, 1_000_000),
    ...buildTrackOperations(crew.name, 1_000_000),
    { op: "subscribe", host: crew.name, track: `${talent.name}/voice` },
    { op: "subscribe", host: talent.name, track: `${crew.name}/voice`, bus: "monitor" },
  ]);
  await waitUntil("the hosts have the tracks", async () => {
    const manifests = await Promise.all(cluster.hosts.map((host) => callHost(host, "manifest")));
    return manifests.every(({ tracks }) => tracks.length === 4);
  });
  await Promise.all(cluster.hosts.map(startSource));
  tab = await ConsolePage.open(browser, cluster);
  tab.page.setDefaultTimeout(60_000);
  const keyFile = talent.argv[talent.argv.indexOf("--key-file") + 1];
  rootDirectory = path.join(path.dirname(keyFile), "recordings");
});

after(async () => {
  await Promise.all([browser?.close(), ...processes.map((child) => child.stop())]);
  await cluster?.stop();
});

test("a directory that cannot be written is reported to the crew and the talent", async () => {
  await writeFile(rootDirectory, "");
  await tab.openView("Record");
  await tab.saveWithButton("Record all");
  const { page, errors } = await createPage(browser, { width: 1366, height: 768 });
  page.setDefaultTimeout(60_000);
  await page.goto(`${talent.api_url}/#token=${talent.token}`);
  await page.getByText("The recording cannot be saved").waitFor();
  const row = tab.page.getByRole("row", { name: talent.name });
  await row.getByText("cannot write to directory").waitFor();

  await rm(rootDirectory);
  const { directory } = await waitForState(talent, "recording");
  await row.getByText(directory, { exact: true }).waitFor();
  await page.getByText(`The files are in ${directory}`).waitFor();
  await page.getByText("● REC").waitFor();
  await page.close();
  assert.deepEqual([...errors, ...tab.errors], []);
});

test("talkback is not recorded", async () => {
  await waitForMedia("camera", 0, crew);
  assert.deepEqual(await listFiles(crew, "voice"), []);
  await runTool(TRACKMESH_BINARY, "record", "stop", crew.name);
});

test("files have the edits, lack a break, and survive a crash, after which more follow", async () => {
  const track = `${talent.name}/camera`;
  const submitEdit = (operation) =>
    retryAssertion(() => cluster.callSessionApi("edits", { track, operation }));
  await Promise.all([waitForMedia("camera", 1e6), waitForMedia("voice", 1e6)]);
  const mask = await submitEdit({ type: "mask", ...LEFT_HALF });
  await runTool(TRACKMESH_BINARY, "talk", "break", talent.name);
  const { version } = await cluster.callSessionApi("manifest");
  await waitUntil("the host has the break", async () => {
    return (await callHost(talent, "status")).manifest_version >= version;
  });
  const breakUs = await getTimeUs();
  await waitUntil("a masked picture is recorded", async () => {
    const pictures = await decodePictures((await listFiles(talent, "camera")).at(-1));
    return pictures.some(({ colors }) => colors === "black green");
  });
  const blank = await submitEdit({ type: "blank" });
  await Promise.all([waitForMedia("camera", 1e6), waitForMedia("voice", 1e6)]);
  const files = await Promise.all(["camera", "voice"].map((name) => listFiles(talent, name)));
  const [pictureFile, soundFile] = files.map((list) => list.at(-1));
  process.kill(talent.pid, "SIGKILL");

  const pictures = await decodePictures(pictureFile);
  assert(Math.abs(pictures[0].timeUs - pictures[0].startUs) < 100, JSON.stringify(pictures[0]));
  // A stage that lacks CPU time shrinks the pictures that it replaces.
  assert.deepEqual([pictures[0].width, pictures[0].height], [320, 180]);
  // A stall of the machine may add black pictures. A PTS has a resolution of 11 us.
  const listColors = (startUs, endUs) => {
    const selected = pictures.filter(({ timeUs }) => timeUs > startUs + 20 && timeUs < endUs - 20);
    return [...new Set(["black black", ...selected.map(({ colors }) => colors)])].slice(1);
  };
  const [maskUs, blankUs] = [mask, blank].map((edit) => edit.target_timestamp_us);
  assert.deepEqual(
    [listColors(0, maskUs), listColors(maskUs, blankUs), listColors(blankUs, Infinity)],
    [["red green"], ["black green"], []],
  );
  const sound = await decodeSound(soundFile);
  assert(sound.some(({ hasTone }) => hasTone));
  const inBreak = sound.filter(({ timeUs }) => timeUs > breakUs + 100_000);
  assert(inBreak.length > 0 && !inBreak.some(({ hasTone }) => hasTone));

  await retryAssertion(() => assert.rejects(callHost(talent, "status")));
  processes.push(await startProcess(talent.argv[0], talent.argv.slice(1)));
  await retryAssertion(getTimeUs);
  await startSource(talent);
  await waitForMedia("camera", 500_000);
  assert.equal(path.dirname((await listFiles(talent, "camera")).at(-1)), path.dirname(pictureFile));
  assert((await listFiles(talent, "camera")).at(-1) > pictureFile);

  tab.acceptsQuestions = true;
  await tab.saveWithButton(`Stop ${talent.name}`);
  await waitForState(talent, "stopped");
  const table = String(await runTool(TRACKMESH_BINARY, "record"));
  assert.match(table, new RegExp(`${talent.name} +stopped +- +/.*_take-\\d+`));
});
