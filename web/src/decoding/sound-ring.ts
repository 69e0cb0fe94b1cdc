/** Above the largest buffer and the excess before a jump. */
const CAPACITY_SECONDS = 4;
/** The length of a fade, and of the cross-fade at a splice. */
const FADE_SECONDS = 0.004;
/** A splice looks this far to each side for a matching waveform, which covers periods down to 71 Hz. */
const SEARCH_SECONDS = 0.007;
/** The length of the waveforms that it compares. */
const MATCH_SECONDS = 0.005;
/** Timestamps are rounded, so sound that starts this close to the end of the previous one continues it. */
const CONTINUITY_SECONDS = 0.005;

/**
 * Plays sound at the position that a clock requests, without a click. It follows a clock that runs
 * faster or slower by splicing at matching waveforms, which keeps the pitch. Positions count samples.
 */
export class SoundRing {
  readonly #channels: Float32Array[];
  readonly #capacity: number;
  readonly #fadeLength: number;
  readonly #searchLength: number;
  readonly #matchLength: number;
  readonly #continuityLength: number;
  /** The range that holds sound. */
  #start = 0;
  #end = 0;
  #position = 0;
  /** From 0 to `#fadeLength`. */
  #level = 0;
  /** The position before the last splice minus that after it, and how long it still contributes. */
  #spliceShift = 0;
  #spliceRemainder = 0;
  /** Sound that does not continue the ring's, and waits until that has faded out. */
  #deferred: [channels: Float32Array[], position: number][] | undefined;

  constructor(sampleRate: number, channelCount: number) {
    const convertToSamples = (seconds: number) => Math.round(seconds * sampleRate);
    this.#capacity = convertToSamples(CAPACITY_SECONDS);
    this.#fadeLength = convertToSamples(FADE_SECONDS);
    this.#searchLength = convertToSamples(SEARCH_SECONDS);
    this.#matchLength = convertToSamples(MATCH_SECONDS);
    this.#continuityLength = convertToSamples(CONTINUITY_SECONDS);
    this.#channels = Array.from({ length: channelCount }, () => new Float32Array(this.#capacity));
  }

  writeSound(channels: Float32Array[], position: number): void {
    const holeLength = position - this.#end;
    const isContinuous = Math.abs(holeLength) <= this.#continuityLength;
    const isNear = holeLength > 0 && position - this.#position < this.#capacity / 2;
    if (this.#level > 0 && (this.#deferred || !(isContinuous || isNear)))
      return void (this.#deferred ??= []).push([channels, position]);
    const isEmpty = this.#start === this.#end;
    if (isEmpty || !(isContinuous || isNear)) this.#start = this.#end = position;
    else if (!isContinuous) this.#appendSilence(holeLength);
    for (const [channelIndex, ring] of this.#channels.entries()) {
      // At a change of format, a frame of the new one can reach the old ring.
      const samples = channels[channelIndex] ?? channels[0]!;
      for (let index = 0; index < samples.length; index++) {
        const gain = isContinuous ? 1 : Math.min(index / this.#fadeLength, 1);
        ring[this.#wrap(this.#end + index)] = samples[index]! * gain;
      }
    }
    this.#end += channels[0]!.length;
    this.#start = Math.max(this.#start, this.#end - this.#capacity);
  }

  discardSound(): void {
    this.#deferred = [];
    if (this.#level === 0) this.#restartRing();
  }

  /** Fills `outputs`, whose first sample should be that at `target`. NaN requests silence. */
  renderSound(outputs: Float32Array[], target: number): void {
    const length = outputs[0]!.length;
    const isPlayable = (position: number) =>
      position >= this.#start && position + length + this.#fadeLength <= this.#end;
    if (this.#level === 0) {
      if (!isPlayable(target)) return outputs.forEach((output) => output.fill(0));
      [this.#position, this.#spliceRemainder] = [target, 0];
    }
    const isOff = Math.abs(target - this.#position) > this.#searchLength + 1;
    if (isOff && this.#spliceRemainder === 0 && isPlayable(this.#position))
      this.#splice(target, isPlayable);
    // The position stays far from the target only if no sound is there.
    const isLost = !(Math.abs(target - this.#position) < 3 * this.#searchLength);
    const isStopping =
      !!this.#deferred || !isPlayable(this.#position) || (isLost && !isPlayable(target));
    for (let index = 0; index < length; index++, this.#position++) {
      this.#level = Math.min(Math.max(this.#level + (isStopping ? -1 : 1), 0), this.#fadeLength);
      this.#spliceRemainder = Math.max(this.#spliceRemainder - 1, 0);
      const weight = this.#spliceRemainder / this.#fadeLength;
      const current = this.#wrap(this.#position);
      const previous = this.#wrap(this.#position + this.#spliceShift);
      for (let channelIndex = 0; channelIndex < outputs.length; channelIndex++) {
        const ring = this.#channels[channelIndex]!;
        const sample = ring[current]! + (ring[previous]! - ring[current]!) * weight;
        outputs[channelIndex]![index] = (sample * this.#level) / this.#fadeLength;
      }
    }
    if (this.#deferred && this.#level === 0) this.#restartRing();
  }

  #restartRing(): void {
    const deferred = this.#deferred!;
    [this.#deferred, this.#start] = [undefined, this.#end];
    for (const [channels, position] of deferred) this.writeSound(channels, position);
  }

  /** Fades out the end of the sound, which has not been played yet, and appends `length` zeros. */
  #appendSilence(length: number): void {
    for (const ring of this.#channels)
      for (let index = -this.#fadeLength; index < length; index++)
        ring[this.#wrap(this.#end + index)]! *= Math.max(-index / this.#fadeLength, 0);
    this.#end += length;
  }

  /** Moves to the position near `target` whose preceding waveform is most like that just played. */
  #splice(target: number, isPlayable: (position: number) => boolean): void {
    const ring = this.#channels[0]!;
    let [bestPosition, bestScore] = [this.#position, -Infinity];
    for (let shift = -this.#searchLength; shift <= this.#searchLength; shift++) {
      const candidate = target + shift;
      if (!isPlayable(candidate)) continue;
      let [product, energy] = [0, Number.MIN_VALUE];
      for (let index = 1; index <= this.#matchLength; index += 2) {
        const sample = ring[this.#wrap(candidate - index)]!;
        product += sample * ring[this.#wrap(this.#position - index)]!;
        energy += sample * sample;
      }
      const score = product / Math.sqrt(energy);
      if (score > bestScore) [bestPosition, bestScore] = [candidate, score];
    }
    [this.#spliceShift, this.#position] = [this.#position - bestPosition, bestPosition];
    if (this.#spliceShift !== 0) this.#spliceRemainder = this.#fadeLength;
  }

  #wrap(position: number): number {
    return position - Math.floor(position / this.#capacity) * this.#capacity;
  }
}
