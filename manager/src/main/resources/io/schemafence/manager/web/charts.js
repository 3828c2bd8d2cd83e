import { createHtml, createLabel, createScale, createSvg } from './elements.js';
import { formatTime } from './formats.js';

const STATUSES = ['restorable', 'running', 'incomplete', 'data_only', 'failed', 'damaged'];

function createBackupLink(backup, description, shape) {
  return createSvg('a', { href: `#${backup.id}`, class: backup.status },
    createSvg('title', {}, `${formatTime(backup.started_at)}: ${description}`), shape);
}

function createTimeLabels(backups, start, end, y) {
  return [
    createLabel(start, y, 'start', formatTime(backups[0].started_at)),
    createLabel(end, y, 'end', formatTime(backups.at(-1).started_at)),
  ];
}

/** Backups are evenly spaced: on a linear time axis, monthly backups would leave the hourly ones no room. */
export function renderTimeline(backups, selectedId) {
  if (backups.length === 0) {
    return [createHtml('p', { class: 'note' }, 'No backups yet. Take one with: schemafence backup')];
  }
  const width = 1160;
  const slotWidth = (width - 2) / backups.length;
  const bars = backups.map((backup, index) => createBackupLink(backup, backup.status, createSvg('rect', {
    class: backup.id === selectedId ? 'mark selected' : 'mark',
    x: 1 + index * slotWidth, y: 2, width: slotWidth - Math.min(4, slotWidth / 5), height: 30, rx: 2,
  })));
  const legend = STATUSES.map(status =>
    createHtml('span', { class: status }, `${status} ${backups.filter(backup => backup.status === status).length}`));
  return [
    createSvg('svg', { viewBox: `0 0 ${width} 56` }, bars, createTimeLabels(backups, 0, width, 50)),
    createHtml('p', { class: 'legend' }, legend),
  ];
}

export function renderChart(backups, getValue, formatValue) {
  if (backups.length === 0) {
    return [createHtml('p', { class: 'note' }, 'No committed backups.')];
  }
  const [left, right, top, bottom] = [72, 344, 10, 100];
  const maximum = Math.max(...backups.map(getValue)) || 1;
  const toX = createScale(0, backups.length - 1, left + 4, right);
  const toY = createScale(0, maximum, bottom, top);
  const points = backups.map((backup, index) => [toX(index), toY(getValue(backup))]);
  const grid = [0, maximum / 2, maximum].map(value => [
    createSvg('line', { class: 'axis', x1: left, x2: right, y1: toY(value), y2: toY(value) }),
    createLabel(left - 6, toY(value) + 4, 'end', formatValue(value)),
  ]);
  const marks = points.map(([cx, cy], index) => createBackupLink(backups[index], formatValue(getValue(backups[index])),
    createSvg('circle', { class: 'mark', cx, cy, r: backups.length > 60 ? 1.5 : 3 })));
  return [createSvg('svg', { viewBox: '0 0 350 126' },
    grid, createSvg('polyline', { class: 'series', points: points.join(' ') }), marks,
    createTimeLabels(backups, 0, 350, 122))];
}
