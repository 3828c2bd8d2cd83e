import { createDefinitionList, createHtml } from './elements.js';
import { formatBytes, formatSeconds, formatTime, getElapsedSeconds } from './formats.js';
import { renderProof } from './proof.js';

const NODE_COLUMNS = ['Node', 'Location', 'State', 'Snapshot epoch', 'Upload', 'Uploaded', 'Pending', 'Size'];

function isUploaded(node) {
  return ['uploaded', 'finishing', 'saved'].includes(node.state);
}

function getUploadFraction(node) {
  return isUploaded(node) ? 1 : node.uploaded_bytes / (node.uploaded_bytes + node.pending_bytes + 1);
}

function renderNode(node, isStraggler) {
  const cells = [
    createHtml('span', { title: node.host_id }, node.address),
    `${node.datacenter} / ${node.rack}`,
    isStraggler ? createHtml('span', { class: 'status' }, `${node.state} (straggler)`) : node.state,
    node.snapshot_epoch ?? '-',
    createHtml('progress', { value: getUploadFraction(node), 'aria-label': `Upload of ${node.address}` }),
    ...[node.uploaded_bytes, node.pending_bytes, node.total_bytes].map(formatBytes),
  ];
  return createHtml('tr', { class: isStraggler ? 'straggler' : '' }, cells.map(cell => createHtml('td', {}, cell)));
}

/** Lists the slowest nodes first. A straggler is a node that is still working when half of the nodes are done. */
function renderNodes(nodes) {
  const halfUploaded = 2 * nodes.filter(isUploaded).length >= nodes.length;
  const rows = [...nodes]
    .sort((left, right) => left.address.localeCompare(right.address, 'en', { numeric: true }))
    .sort((left, right) => getUploadFraction(left) - getUploadFraction(right))
    .map(node => renderNode(node, halfUploaded && !isUploaded(node)));
  return nodes.length === 0 ? [] : [
    createHtml('h3', {}, 'Nodes'),
    createHtml('table', { id: 'nodes' },
      createHtml('thead', {}, createHtml('tr', {}, NODE_COLUMNS.map(name => createHtml('th', {}, name)))),
      createHtml('tbody', {}, rows)),
  ];
}

/** Roles do not decide a backup's status, so a restorable one can lack them. */
export function listRoleProblems(backup) {
  const lacksQuorum = backup.keyspace_coverage?.some(
    entry => entry.coverage === 'insufficient' && entry.keyspaces.includes('system_auth'));
  const lacksTable = backup.table_problems?.some(problem => problem.prevents_restore && problem.table.startsWith('system_auth.'));
  return lacksQuorum || lacksTable ? ['Its roles are incomplete, so a restore with --roles is refused'] : [];
}

function listProblems(backup) {
  return [
    ...(backup.reason ? [`${backup.reason} (${backup.reason_code})`] : []),
    ...backup.missing_nodes.map(node => `Missing node ${node.address}: ${node.reason ?? 'not saved'}`),
    ...(backup.table_problems ?? []).map(problem => `${problem.table}: ${problem.detail}`),
    ...listRoleProblems(backup),
    ...(backup.uncounted_replicas ?? []).map(replica => `${replica.message}. ${replica.remedy}`),
    ...backup.warnings ?? [],
  ];
}

function createNewestLink() {
  return createHtml('a', { href: '#newest' }, 'Follow the newest backup');
}

export function renderMissingBackup(id) {
  return [createHtml('h2', { class: 'status failed' }, `Backup ${id} does not exist or has expired`), createNewestLink()];
}

export function renderBackup(backup, isChosenByUser) {
  const proof = renderProof(backup);
  return [
    createHtml('h2', {}, `Backup ${backup.id} `, createHtml('span', { class: `status ${backup.status}` }, backup.status)),
    ...(isChosenByUser ? [createNewestLink()] : []),
    createDefinitionList({
      'Started': formatTime(backup.started_at),
      'Duration': formatSeconds(getElapsedSeconds(backup)),
      ...(backup.step ? { 'Step': backup.step } : { 'Coverage': backup.coverage }),
      'Tables': (backup.includes.join(', ') || 'all') + (backup.excludes.length ? ` except ${backup.excludes.join(', ')}` : ''),
      'Size': formatBytes(backup.total_bytes),
      'Uploaded': formatBytes(backup.uploaded_bytes),
      'Requested by': backup.requested_by,
      'Held': backup.held ? 'yes' : 'no',
    }),
    createHtml('ul', { class: 'problems' }, listProblems(backup).map(text => createHtml('li', {}, text))),
    ...(proof === null ? [] : [
      createHtml('h3', {}, 'Proof on the schema log'),
      createHtml('p', { class: 'note' }, 'The stored schema holds every change up to its epoch (shaded). '
        + 'It is proven only if that includes the barrier and every snapshot.'),
      proof,
    ]),
    ...renderNodes(backup.nodes ?? []),
  ];
}
