const BYTE_UNITS = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'];

export function formatBytes(byteCount) {
  const unitIndex = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${(byteCount / 1024 ** unitIndex).toFixed(unitIndex === 0 ? 0 : 1)} ${BYTE_UNITS[unitIndex]}`;
}

export function formatSeconds(seconds) {
  const [divisor, unit] = [[86400, 'd'], [3600, 'h'], [60, 'min']].find(([size]) => seconds >= 2 * size) ?? [1, 's'];
  return `${Number((seconds / divisor).toFixed(seconds < 1 ? 2 : 1))} ${unit}`;
}

export function formatTime(isoTime) {
  return `${isoTime.slice(0, 19).replace('T', ' ')} UTC`;
}

export function formatCount(count, noun) {
  return `${count} ${noun}${count === 1 ? '' : 's'}`;
}

export function getElapsedSeconds(backup) {
  const end = backup.finished_at ? Date.parse(backup.finished_at) : Date.now();
  return Math.max(0, end - Date.parse(backup.started_at)) / 1000;
}
