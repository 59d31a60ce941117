import { serveVideoSource } from "./source.js";

serveVideoSource(self);
