// Signs in, polls the API and updates the page. The token stays in this tab's session storage.

import { renderBackup } from './backup.js';
import { renderChart, renderTimeline } from './charts.js';
import { updateChildren } from './elements.js';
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

function showError(message) {
  Object.assign(document.getElementById('error'), { textContent: message, hidden: !message });
  document.getElementById('dashboard').classList.toggle('stale', Boolean(message));
}

function showSignIn(visible) {
  document.getElementById('sign-in').hidden = !visible;
  document.getElementById('sign-out').hidden = visible;
  document.getElementById('dashboard').hidden = visible;
}

function showBackups(backups, selected, isChosenByUser) {
  const committed = backups.filter(backup => !['running', 'failed'].includes(backup.status));
  updateChildren('timeline', renderTimeline(backups, selected?.id));
  updateChildren('duration-chart', renderChart(committed, getElapsedSeconds, formatSeconds));
  updateChildren('size-chart', renderChart(committed, backup => backup.total_bytes, formatBytes));
  updateChildren('upload-chart', renderChart(committed, backup => backup.uploaded_bytes, formatBytes));
  updateChildren('backup', selected ? renderBackup(selected, isChosenByUser) : []);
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
  // The list is read after the status, so it has the backup that the status names.
  const status = await fetchJson('status', signal);
  return { status, backups: status.repository.reachable ? await fetchJson('backups', signal) : [], time: Date.now() };
}

/** Returns whether a backup is running. */
async function loadDashboard(signal) {
  overview = await loadOverview(signal);
  const { status, backups } = overview;
  const chosen = backups.find(backup => `#${backup.id}` === location.hash);
  const running = backups.findLast(backup => backup.status === 'running');
  const selectedId = (chosen ?? running ?? backups.at(-1))?.id;
  showBackups(backups, selectedId && await fetchJson(`backups/${selectedId}`, signal), Boolean(chosen));
  document.getElementById('cluster-name').textContent = status.cluster_name;
  updateChildren('summary', renderSummary(status, backups));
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
