// Prints each stall of this process, which is pinned to one core, until its input ends.
import { recordStalls } from "./clock.js";

recordStalls({ push: (stall) => console.log(JSON.stringify(stall)) });
process.stdin.resume();
