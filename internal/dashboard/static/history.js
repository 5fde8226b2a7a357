import { createElement } from "./dom.js";
import { formatTime } from "./format.js";

const MIN_WINDOW_MS = 60_000;
const MAX_WINDOW_MS = 15 * 60_000;
/** Samples that are further apart than this are not joined. */
export const MAX_GAP_MS = 30_000;

/** The samples of the last MAX_WINDOW_MS. The cluster stores none, so they begin when the page opens. */
export class SampleHistory {
  samples = [];

  add(value) {
    const time = Date.now();
    this.samples = [...this.samples.filter((sample) => sample.time >= time - MAX_WINDOW_MS), { time, value }];
    this.end = time;
    this.start = Math.min(this.samples[0].time, time - MIN_WINDOW_MS);
  }

  /** Maps a time in the displayed window to 0..1. */
  computePosition(time) {
    return (time - this.start) / (this.end - this.start);
  }

  createAxisLabels() {
    return [this.start, (this.start + this.end) / 2, this.end].map((time) => createElement("span", "", formatTime(time)));
  }
}
