// Numbers as people read them.

export const whole = (number) => number.toLocaleString("en");

export const rough = (number) => number.toLocaleString("en", { maximumSignificantDigits: 3 });

function scaled(number, base, units) {
  const power = Math.floor(Math.log(Math.max(number, 1)) / Math.log(base) + 1e-9);
  const step = Math.min(power, units.length - 1);
  return `${rough(number / base ** step)} ${units[step]}`;
}

export const bytes = (count) => scaled(count, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);

export const bitRate = (bits) => scaled(bits, 1000, ["bit/s", "kbit/s", "Mbit/s", "Gbit/s", "Tbit/s"]);

export function duration(seconds) {
  const two = (number) => String(Math.floor(number)).padStart(2, "0");
  const minutes = Math.floor(seconds / 60);
  const start = minutes < 60 ? minutes : `${Math.floor(minutes / 60)}:${two(minutes % 60)}`;
  return `${start}:${two(seconds % 60)}`;
}

export const percent = (share) => (share === null ? "–" : `${Math.round(100 * share)}%`);

// One of a survey's counts, with what is unsure about it.
export function count(swarm, { value, margin }) {
  if (swarm.overflowed) return `> ${rough(value)}`;
  if (swarm.one_in === 1) return whole(value);
  return value ? `≈ ${rough(value)}` : `< ${rough(margin)}`;
}

export function wait(seconds) {
  if (seconds === null) return "–";
  if (seconds < 100) return `${rough(seconds)} s`;
  return seconds < 6000 ? `${rough(seconds / 60)} min` : `${rough(seconds / 3600)} h`;
}

export function timeLeft(swarm, which) {
  if (!swarm?.time_left) return "–";
  const seconds = swarm.time_left[which];
  if (seconds === null) return "unknown";
  if (seconds < 100) return `${seconds} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${rough(Math.round(seconds / 360) / 10)} h`;
}
