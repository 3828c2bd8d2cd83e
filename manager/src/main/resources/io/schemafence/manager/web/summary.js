import { listRoleProblems } from './backup.js';
import { createDefinitionList, createHtml } from './elements.js';
import { formatSeconds, formatTime } from './formats.js';

function renderSource(backup, unrestorableTables, note) {
  const excludedTables = backup.status === 'restorable' ? [] : unrestorableTables;
  const omittedTables = [...excludedTables, ...backup.excludes];
  const selection = backup.includes.length > 0 ? `, only ${backup.includes.join(', ')}` : '';
  const exceptions = omittedTables.length > 0 ? `, except ${omittedTables.join(', ')}` : '';
  const warnings = [...listRoleProblems(backup), ...backup.warnings ?? []];
  return [
    createHtml('h2', { class: 'status restorable' }, `Restorable to ${formatTime(backup.started_at)}${selection}${exceptions}`),
    createHtml('p', {}, note),
    createHtml('code', {}, `schemafence restore ${backup.id}${excludedTables.map(table => ` --exclude '${table}'`).join('')}`),
    createHtml('ul', { class: 'problems' }, warnings.map(text => createHtml('li', {}, text))),
  ];
}

function renderProblems(problems) {
  return createHtml('ul', { class: 'problems' }, problems.map(problem =>
    createHtml('li', {}, problem.message, createHtml('div', { class: 'note' }, problem.remedy))));
}

/** The remedy of each loss names the last source from before it. */
function renderLosses(losses) {
  return [
    createHtml('h2', { class: 'status failed' }, 'Data was lost: the newest backup and recovery point can lack rows'),
    renderProblems(losses),
  ];
}

/** A newer point comes first. The backup is still shown, because the point can omit tables. */
function renderAnswer({ repository, recovery_window: recoveryWindow }, { backup, point }) {
  if (!repository.reachable) {
    return [createHtml('h2', { class: 'status failed' }, 'Cannot restore: the repository is unreachable')];
  }
  const elements = [];
  if (point && point.status !== 'damaged' && (!backup || Date.parse(point.started_at) > Date.parse(backup.started_at))) {
    elements.push(...renderSource(point, recoveryWindow.omitted_tables, 'This is the newest recovery point.'));
  }
  if (!backup) {
    return [...elements, createHtml('h2', { class: 'status failed' }, 'No restorable backup of the whole cluster')];
  }
  const note = repository.foreign
    ? 'This is the newest backup of the cluster that owns the repository.'
    : `This is the newest backup. Its snapshots are ${formatSeconds(repository.newest_usable_age_seconds)} old.`;
  return [...elements, ...renderSource(backup, repository.outdated_tables.map(entry => entry.table), note)];
}

function describeNextBackup(schedules) {
  if (schedules.some(schedule => schedule.paused)) {
    return 'paused';
  }
  const [nextTime] = schedules.map(schedule => schedule.next_run_at).filter(Boolean).sort();
  return nextTime ? formatTime(nextTime) : 'not scheduled';
}

export function renderSummary(status, sources) {
  const losses = status.repository.reachable ? status.problems.filter(problem => problem.code === 'data_lost') : [];
  return [
    ...(losses.length > 0 ? renderLosses(losses) : renderAnswer(status, sources)),
    createDefinitionList({
      'Nodes reachable': `${status.nodes.filter(node => node.reachable).length} of ${status.nodes.length}`,
      'CMS members up': status.nodes.length === 0 ? 'unknown' : `${status.cms.alive_count} of ${status.cms.member_count}`,
      'Managers up': `${status.managers.filter(manager => manager.alive).length} of ${status.managers.length}`,
      'Next backup': describeNextBackup(status.schedules),
      'Running': status.repository.running_operations.join(', ') || 'nothing',
    }),
    renderProblems(status.problems.filter(problem => !losses.includes(problem))),
  ];
}
