import { createDefinitionList, createHtml } from './elements.js';
import { formatSeconds, formatTime } from './formats.js';

function renderAnswer(repository, backups) {
  const newest = backups.find(backup => backup.id === repository.newest_usable_id);
  if (!repository.reachable) {
    return [createHtml('h2', { class: 'status failed' }, 'Cannot restore: the repository is unreachable')];
  }
  if (!newest) {
    return [createHtml('h2', { class: 'status failed' }, 'No restorable backup of the whole cluster')];
  }
  const outdatedTables = newest.status === 'restorable' ? [] : repository.outdated_tables.map(entry => entry.table);
  const omittedTables = [...outdatedTables, ...newest.excludes];
  const exceptions = omittedTables.length > 0 ? `, except ${omittedTables.join(', ')}` : '';
  return [
    createHtml('h2', { class: 'status restorable' }, `Restorable to ${formatTime(newest.started_at)}${exceptions}`),
    createHtml('p', {}, `The snapshots are ${formatSeconds(repository.newest_usable_age_seconds)} old.`),
    createHtml('code', {}, `schemafence restore ${newest.id}${outdatedTables.map(table => ` --exclude '${table}'`).join('')}`),
  ];
}

function describeNextBackup(schedules) {
  if (schedules.some(schedule => schedule.paused)) {
    return 'paused';
  }
  const [nextTime] = schedules.map(schedule => schedule.next_run_at).filter(Boolean).sort();
  return nextTime ? formatTime(nextTime) : 'not scheduled';
}

export function renderSummary(status, backups) {
  return [
    ...renderAnswer(status.repository, backups),
    createDefinitionList({
      'Nodes reachable': `${status.nodes.filter(node => node.reachable).length} of ${status.nodes.length}`,
      'CMS members up': `${status.cms.alive_count} of ${status.cms.member_count}`,
      'Managers up': `${status.managers.filter(manager => manager.alive).length} of ${status.managers.length}`,
      'Next backup': describeNextBackup(status.schedules),
      'Running': status.repository.running_operations.join(', ') || 'nothing',
    }),
    createHtml('ul', { class: 'problems' }, status.problems.map(problem =>
      createHtml('li', {}, problem.message, createHtml('div', { class: 'note' }, problem.remedy)))),
  ];
}
