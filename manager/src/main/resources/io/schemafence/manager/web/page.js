// Signs in, polls the API and updates the page. The token stays in this tab's session storage.

import { renderBackup, renderMissingBackup } from './backup.js';
import { renderChart, renderTimeline } from './charts.js';
import { createHtml, updateChildren } from './elements.js';
import { formatBytes, formatSeconds, getElapsedSeconds } from './formats.js';
import { renderSummary } from './summary.js';

const TOKEN_KEY = 'schemafence-token';
const RUNNING_INTERVAL_MS = 1000;
const IDLE_INTERVAL_MS = 3000;
const STATUS_INTERVAL_MS = 15000;
const REQUEST_TIMEOUT_MS = 30000;

let overview;
let refreshTimer;
let refreshController;

async function fetchJson(path, signal) {
  const response = await fetch(`api/v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  const body = await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(body.reason), { httpStatus: response.status });
  }
  return body;
}

/** Returns the backup or recovery point, or undefined if there is none with that name. */
async function findBackup(name, signal) {
  try {
    return name ? await fetchJson(`backups/${encodeURIComponent(name)}`, signal) : undefined;
  } catch (error) {
    if ([400, 404].includes(error.httpStatus)) {
      return undefined;
    }
    throw error;
  }
}

function showError(message) {
  Object.assign(document.getElementById('error'), { textContent: message, hidden: !message });
  document.getElementById('dashboard').classList.toggle('stale', Boolean(message));
}

function showSignIn(visible) {
  document.getElementById('sign-in').hidden = !visible;
  document.getElementById('sign-out').hidden = visible;
  document.getElementById('dashboard').hidden = visible;
}

function showBackups(backups, selected, chosenId) {
  const committed = backups.filter(backup => !['running', 'failed'].includes(backup.status));
  updateChildren('timeline', renderTimeline(backups, selected?.id));
  updateChildren('duration-chart', renderChart(committed, getElapsedSeconds, formatSeconds));
  updateChildren('size-chart', renderChart(committed, backup => backup.total_bytes, formatBytes));
  updateChildren('upload-chart', renderChart(committed, backup => backup.uploaded_bytes, formatBytes));
  if (selected) {
    updateChildren('backup', renderBackup(selected, Boolean(chosenId)));
  } else {
    updateChildren('backup', chosenId ? renderMissingBackup(chosenId) : []);
  }
}

function showUnreachableRepository() {
  updateChildren('timeline', [createHtml('p', { class: 'note' }, 'The backups cannot be listed while the repository is unreachable.')]);
  ['duration-chart', 'size-chart', 'upload-chart', 'backup'].forEach(id => updateChildren(id, []));
}

/** A status request calls every agent, so it is repeated only after an interval or when a backup changes its status. */
async function loadOverview(signal) {
  const toVersion = backups => backups.map(backup => backup.id + backup.status).join();
  if (overview && Date.now() - overview.time < STATUS_INTERVAL_MS && overview.status.repository.reachable) {
    const backups = await fetchJson('backups', signal);
    if (toVersion(backups) === toVersion(overview.backups)) {
      return { ...overview, backups };
    }
  }
  const status = await fetchJson('status', signal);
  if (!status.repository.reachable) {
    return { status, backups: [], sources: {}, time: Date.now() };
  }
  const [backups, backup, point] = await Promise.all([
    fetchJson('backups', signal),
    // The status names no backup of another cluster, from which a replacement cluster restores.
    findBackup(status.repository.foreign ? 'latest' : status.repository.newest_usable_id, signal),
    findBackup(status.recovery_window?.latest_id, signal),
  ]);
  return { status, backups, sources: { backup, point }, time: Date.now() };
}

/** Returns whether a backup is running. */
async function loadDashboard(signal) {
  overview = await loadOverview(signal);
  const { status, backups, sources } = overview;
  const running = backups.findLast(backup => backup.status === 'running');
  if (status.repository.reachable) {
    const chosenId = location.hash === '#newest' ? '' : location.hash.slice(1);
    showBackups(backups, await findBackup(chosenId || (running ?? backups.at(-1))?.id, signal), chosenId);
  } else {
    showUnreachableRepository();
  }
  document.getElementById('cluster-name').textContent = status.cluster_name;
  updateChildren('summary', renderSummary(status, sources));
  return Boolean(running);
}

function stopRefreshing() {
  clearTimeout(refreshTimer);
  refreshController?.abort();
}

async function refreshPage() {
  stopRefreshing();
  refreshController = new AbortController();
  const { signal } = refreshController;
  try {
    const isBackupRunning = await loadDashboard(signal);
    showSignIn(false);
    showError('');
    refreshTimer = setTimeout(refreshPage, isBackupRunning ? RUNNING_INTERVAL_MS : IDLE_INTERVAL_MS);
  } catch (error) {
    if (error.httpStatus === 401) {
      signOut(error.message);
    } else if (!signal.aborted) {
      showError(`This page is not current: ${error.message}. Retrying.`);
      refreshTimer = setTimeout(refreshPage, IDLE_INTERVAL_MS);
    }
  }
}

function signOut(message) {
  stopRefreshing();
  sessionStorage.removeItem(TOKEN_KEY);
  document.getElementById('cluster-name').textContent = '';
  showSignIn(true);
  showError(message);
}

document.getElementById('sign-in').addEventListener('submit', event => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, document.getElementById('token').value.trim());
  event.target.reset();
  refreshPage();
});
document.getElementById('sign-out').addEventListener('click', () => signOut(''));
window.addEventListener('hashchange', refreshPage);

if (sessionStorage.getItem(TOKEN_KEY)) {
  refreshPage();
} else {
  showSignIn(true);
}
