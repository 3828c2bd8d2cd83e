// Draws a backup's epochs on the schema log.

import { createLabel, createScale, createSvg } from './elements.js';
import { formatCount } from './formats.js';

const [LEFT, RIGHT, AXIS_Y] = [100, 1150, 106];
const ROW_Y = { Snapshots: 30, Barrier: 58, Schema: 86 };
const MAX_TICK_COUNT = 12;

function createAxis(firstEpoch, lastEpoch, toX) {
  const step = Math.ceil((lastEpoch - firstEpoch) / MAX_TICK_COUNT);
  const ticks = Array.from({ length: Math.floor((lastEpoch - firstEpoch) / step) + 1 }, (_, index) => firstEpoch + index * step);
  return [
    Object.entries({ ...ROW_Y, Epoch: AXIS_Y + 14 }).map(([name, y]) => createLabel(0, y + 4, 'start', name)),
    createSvg('line', { class: 'axis', x1: LEFT, x2: RIGHT, y1: AXIS_Y, y2: AXIS_Y }),
    ticks.map(epoch => [
      createSvg('line', { class: 'axis', x1: toX(epoch), x2: toX(epoch), y1: 20, y2: AXIS_Y + 4 }),
      createLabel(toX(epoch), AXIS_Y + 18, 'middle', String(epoch)),
    ]),
  ];
}

function createSnapshotMarks(nodes, toX) {
  const labelsFit = toX(1) - toX(0) > 60;
  return [...new Set(nodes.map(node => node.snapshot_epoch))].map(epoch => {
    const addresses = nodes.filter(node => node.snapshot_epoch === epoch).map(node => node.address);
    return [
      createSvg('circle', { class: 'mark', cx: toX(epoch), cy: ROW_Y.Snapshots, r: 7 },
        createSvg('title', {}, `Epoch ${epoch}: ${addresses.join(', ')}`)),
      labelsFit ? createLabel(toX(epoch), 14, 'middle', formatCount(addresses.length, 'node')) : null,
    ];
  });
}

function createEpochMark(row, epoch, absentText, toX) {
  const y = ROW_Y[row];
  if (!Number.isInteger(epoch)) {
    return createLabel(LEFT + 40, y + 4, 'start', absentText);
  }
  return [
    createSvg('rect', { class: 'mark restorable', x: toX(epoch) - 4, y: y - 9, width: 8, height: 18, rx: 2 }),
    createLabel(toX(epoch) - 10, y + 4, 'end', `${row.toLowerCase()} at ${epoch}`),
  ];
}

/** Returns null until a node has reported its snapshot's epoch. */
export function renderProof(backup) {
  const nodes = (backup.nodes ?? []).filter(node => node.snapshot_epoch !== null);
  if (nodes.length === 0) {
    return null;
  }
  const epochs = [...nodes.map(node => node.snapshot_epoch), backup.barrier_epoch, backup.schema_epoch].filter(Number.isInteger);
  const [firstEpoch, lastEpoch] = [Math.max(0, Math.min(...epochs) - 2), Math.max(...epochs) + 1];
  const toX = createScale(firstEpoch, lastEpoch, LEFT + 30, RIGHT - 30);
  const absentText = backup.status === 'running' ? 'shown after the commit' : 'not proven';
  const coveredRange = backup.schema_epoch === null ? null
    : createSvg('rect', { class: 'covered', x: LEFT, y: 20, width: toX(backup.schema_epoch) - LEFT, height: AXIS_Y - 20 });
  return createSvg('svg', { id: 'proof', viewBox: '0 0 1160 130' },
    coveredRange, createAxis(firstEpoch, lastEpoch, toX), createSnapshotMarks(nodes, toX),
    createEpochMark('Barrier', backup.barrier_epoch, absentText, toX),
    createEpochMark('Schema', backup.schema_epoch, absentText, toX));
}
