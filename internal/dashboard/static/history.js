import { createElement } from "./dom.js";
import { formatTime } from "./format.js";
import { isSignedIn } from "./session.js";

const MIN_WINDOW_MS = 60_000;
const MAX_WINDOW_MS = 15 * 60_000;
/** Two large histories stay within the 5 MiB of session storage. */
const MAX_SAVED_LENGTH = 1_200_000;
/** Samples that are further apart than this are not joined. */
export const MAX_GAP_MS = 30_000;

/** The samples of the last MAX_WINDOW_MS. The cluster stores none, so the tab saves them across a reload. */
export class SampleHistory {
  /** encode and decode convert between the value of a sample and its saved form. */
  constructor(storageKey, { encode = (value) => value, decode = (value) => value } = {}) {
    this.samples = JSON.parse(sessionStorage[storageKey] ?? "[]").map(([time, value]) => ({ time, value: decode(value) }));
    addEventListener("pagehide", () => {
      if (isSignedIn()) sessionStorage[storageKey] = this.#encodeNewestSamples(encode);
    });
  }

  #encodeNewestSamples(encode) {
    const texts = [];
    let length = 0;
    for (const { time, value } of this.samples.toReversed()) {
      const text = JSON.stringify([time, encode(value)]);
      length += text.length;
      if (length > MAX_SAVED_LENGTH) break;
      texts.push(text);
    }
    return `[${texts.reverse()}]`;
  }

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
