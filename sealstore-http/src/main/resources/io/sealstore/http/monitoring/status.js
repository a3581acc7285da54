// Keys are users' text, so every string enters the page through textContent.

const POLL_INTERVAL_MILLIS = 1000;
const FETCH_TIMEOUT_MILLIS = 8000;
const MAX_SILENCE_MILLIS = 3000;
const WINDOW_LENGTH = 5;
const RATE_HISTORY_LENGTH = 120;

const REFUSAL_REASONS = {
  gateway_refusals_total: "overload",
  gateway_disk_full_refusals_total: "disk full",
  gateway_memory_full_refusals_total: "memory full",
  gateway_quota_refusals_total: "quota",
};

const recentOverviews = [];
const commitRates = [];

const getElement = (id) => document.getElementById(id);
const formatCount = (value) => Math.round(value).toLocaleString("en-US");
// Offsets are strings, and after a restore can exceed the exact range of a number.
const subtractOffsets = (high, low) => Number(BigInt(high) - BigInt(low));
const formatMember = (member) => `${member.nodeId}/${member.incarnation}`;
// These are invisible, collapse or change the direction of the text. A backslash starts an escape.
const ESCAPED_CHARACTERS = /^ | $| (?= )|(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}\\]/gu;
const escapeText = (text) => text.replace(ESCAPED_CHARACTERS, (match) => `\\x{${match.codePointAt(0).toString(16)}}`);
const formatBytes = (bytes = "") => (typeof bytes === "string" ? escapeText(bytes) : `base64:${bytes.base64}`);

/** Changes the page only where it differs, because replacing a text clears its selection. */
function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

function renderChildren(parent, tag, items, renderItem) {
  while (parent.children.length > items.length) {
    parent.lastElementChild.remove();
  }
  items.forEach((item, index) =>
    renderItem(parent.children[index] ?? parent.appendChild(document.createElement(tag)), item),
  );
}

function renderRows(id, rows, emptyText) {
  const shownRows = rows.length > 0 ? rows : [{ cells: [emptyText], className: "empty" }];
  renderChildren(getElement(id), "tr", shownRows, (row, { cells, className = "" }) => {
    row.className = className;
    renderChildren(row, "td", cells, setText);
    row.firstChild.colSpan = rows.length > 0 ? 1 : 5;
  });
}

function renderState(className, text, problems) {
  getElement("state").className = className;
  setText(getElement("state"), text);
  renderChildren(getElement("problems"), "li", problems, setText);
}

/** Pairs the metrics of each incarnation that is in both overviews: a restart resets counters. */
function pairMetrics(earlier, later) {
  const earlierByMember = new Map(earlier.metrics.map((node) => [formatMember(node.member), node]));
  return later.metrics
    .map((node) => [earlierByMember.get(formatMember(node.member)), node])
    .filter(([earlierNode]) => earlierNode);
}

/** Every reader replays every commit. The one with the least lag shows the current rate. */
function renderCommitRate(earlier, later) {
  const [pair] = pairMetrics(earlier, later)
    .filter((nodes) => nodes.every((node) => node.values.reader_ready === "1"))
    .sort(([a], [b]) => subtractOffsets(b.values.reader_applied_offset, a.values.reader_applied_offset));
  const commitCount = pair ? pair[1].values.replay_commits_total - pair[0].values.replay_commits_total : 0;
  const rate = (1000 * commitCount) / (later.timeMillis - earlier.timeMillis);
  setText(getElement("commit-rate"), pair ? formatCount(rate) : "–");
  commitRates.push(rate);
  commitRates.splice(0, commitRates.length - RATE_HISTORY_LENGTH);
  const maxRate = Math.max(1, ...commitRates);
  const step = RATE_HISTORY_LENGTH / Math.max(1, commitRates.length - 1);
  const points = commitRates.map((value, index) => `${index * step},${31 - (30 * value) / maxRate}`);
  getElement("commit-history").setAttribute("points", points.join(" "));
}

/** Returns whether a gateway has refused a request between the two overviews. */
function renderRefusals(earlier, later) {
  const seconds = (later.timeMillis - earlier.timeMillis) / 1000;
  const pairs = pairMetrics(earlier, later).filter(([node]) => "gateway_ready" in node.values);
  const rates = Object.entries(REFUSAL_REASONS)
    .map(([name, reason]) => [reason, pairs.reduce((sum, [a, b]) => sum + (b.values[name] - a.values[name]), 0) / seconds])
    .filter(([, rate]) => rate > 0);
  const formatRate = (rate) => formatCount(Math.ceil(rate));
  const totalRate = rates.reduce((sum, [, rate]) => sum + rate, 0);
  getElement("refusal-rate").className = totalRate > 0 ? "refusing" : "";
  setText(getElement("refusal-rate"), pairs.length > 0 ? formatRate(totalRate) : "–");
  setText(getElement("refusal-reasons"), rates.map(([reason, rate]) => `${reason}: ${formatRate(rate)}`).join(", "));
  return totalRate > 0;
}

/** Interpolates within the bucket, as Prometheus does. */
function formatQuantile(counts, boundsSeconds, quantile) {
  let rank = quantile * counts.reduce((sum, count) => sum + count);
  for (const [index, upperBound] of boundsSeconds.entries()) {
    if (rank <= counts[index]) {
      const lowerBound = boundsSeconds[index - 1] ?? 0;
      return (1000 * (lowerBound + ((upperBound - lowerBound) * rank) / counts[index])).toFixed(1);
    }
    rank -= counts[index];
  }
  return `> ${1000 * boundsSeconds.at(-1)}`;
}

function renderLatency(id, histogramName, earlier, later) {
  const bounds = later.latencyBoundsSeconds;
  const counts = new Array(bounds.length + 1).fill(0);
  for (const [earlierNode, node] of pairMetrics(earlier, later)) {
    node.histograms[histogramName]?.forEach((count, index) => {
      counts[index] += count - earlierNode.histograms[histogramName][index];
    });
  }
  const hasSamples = counts.some((count) => count > 0);
  setText(
    getElement(id),
    hasSamples ? `${formatQuantile(counts, bounds, 0.5)} / ${formatQuantile(counts, bounds, 0.99)} ms` : "–",
  );
}

function findGroups(layout, member) {
  const groups = [
    ["sequencer", [layout.sequencer]],
    ["layout servers", layout.layoutServers.members],
    ...layout.stripes.map((stripe, index) => [`stripe ${index}`, stripe.members]),
  ];
  return groups
    .filter(([, members]) => members.map(formatMember).includes(formatMember(member)))
    .map(([name]) => name);
}

/** A reader that is paused or cut off cannot report its lag, but its last heartbeat has its offset. */
function formatReaderLag(values, health, status) {
  if (values?.reader_ready === "0") {
    return "not serving";
  }
  if (values?.reader_lag_offsets !== undefined) {
    return formatCount(values.reader_lag_offsets);
  }
  return health?.isReaderServing
    ? formatCount(Math.max(0, subtractOffsets(status.watermark, health.appliedOffset) - 1))
    : "";
}

function createNodeRow(nodeId, { status, roles, metrics }) {
  const node = status?.nodes.find(({ member }) => member.nodeId === nodeId);
  const values = metrics.find(({ member }) => member.nodeId === nodeId)?.values;
  const state = node ? (node.isUp ? "up" : "down") : values ? "up" : "unknown";
  const groups = node ? findGroups(status.layout, node.member) : [];
  const roleNames = roles[nodeId].join(", ").toLowerCase();
  return {
    cells: [nodeId, state, roleNames, groups.join(", "), formatReaderLag(values, node?.health.reader, status)],
    className: state,
  };
}

function formatAge(ageMillis) {
  const seconds = Math.round(ageMillis / 1000);
  const [count, unit] =
    seconds < 120 ? [seconds, "s"] : seconds < 7200 ? [seconds / 60, "min"] : [seconds / 3600, "h"];
  return `${formatCount(count)} ${unit} ago`;
}

/** Returns whether requests have been refused in the last seconds. */
function renderFigures(overview) {
  if (recentOverviews.at(-1)?.timeMillis !== overview.timeMillis) {
    if (recentOverviews.length > 0) {
      renderCommitRate(recentOverviews.at(-1), overview);
    }
    recentOverviews.push(overview);
    recentOverviews.splice(0, recentOverviews.length - 1 - WINDOW_LENGTH);
  }
  if (recentOverviews.length < 2) {
    return false;
  }
  renderLatency("commit-latency", "gateway_commit_latency", recentOverviews[0], overview);
  renderLatency("read-latency", "gateway_read_latency", recentOverviews[0], overview);
  return renderRefusals(recentOverviews[0], overview);
}

function clearFigures() {
  recentOverviews.length = 0;
  document.querySelectorAll(".figure p").forEach((figure) => setText(figure, "–"));
  setText(getElement("refusal-reasons"), "");
}

function selectState({ status, problems }, isRefusing) {
  if (!status) {
    return ["unavailable", "No layout server answers"];
  }
  if (!status.isAvailable) {
    return ["unavailable", "Unavailable"];
  }
  if (!status.isFullyReplicated) {
    return ["degraded", "Available, not fully replicated"];
  }
  if (isRefusing) {
    return ["degraded", "Available, refusing requests"];
  }
  return problems.length > 0 ? ["degraded", "Available, with problems"] : ["healthy", "Available, fully replicated"];
}

function renderOverview(overview) {
  const { status, problems } = overview;
  const [className, text] = selectState(overview, renderFigures(overview));
  renderState(className, text, problems.map(({ cause, remedy }) => `${cause} ${remedy}`));
  setText(getElement("cluster-id"), `cluster ${overview.clusterId}`);
  const entryCount = status && subtractOffsets(status.watermark, status.trimOffset);
  setText(getElement("summary"), status ? `epoch ${status.layout.epoch} · ${formatCount(entryCount)} entries in the log` : "");
  renderRows("nodes", Object.keys(overview.roles).map((nodeId) => createNodeRow(nodeId, overview)), "No nodes");
  const epochRows = (status?.epochChanges ?? []).map((change) => ({
    cells: [change.epoch, change.reason, formatAge(change.ageMillis)],
  }));
  renderRows("epochs", epochRows.reverse(), Number(status?.layout.epoch) === 0 ? "No epoch yet" : "Unknown");
}

function createHotKeyRow({ hash, key, isRange, conflictCount }) {
  const cells = key
    ? [escapeText(key.table), formatBytes(key.partitionKey), isRange ? "(range)" : formatBytes(key.sortKey)]
    : ["", `(no record, hash ${BigInt.asUintN(64, BigInt(hash)).toString(16)})`, ""];
  return { cells: [...cells, formatCount(conflictCount)] };
}

function createTableRow({ name, recordCount, sizeBytes, quotaBytes }) {
  const quota = quotaBytes === undefined ? "" : formatCount(quotaBytes);
  const className = Number(sizeBytes) >= Number(quotaBytes) ? "down" : "";
  return { cells: [escapeText(name), formatCount(recordCount), formatCount(sizeBytes), quota], className };
}

/** The document counts as outdated once a request has had no answer for maxSilenceMillis. */
async function pollDocument(path, maxSilenceMillis, renderDocument, renderError) {
  for (;;) {
    const silenceTimer = setTimeout(renderError, maxSilenceMillis, "Cannot update: the node does not answer.");
    try {
      const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLIS) });
      const body = await response.json();
      if (!response.ok) {
        throw new Error(body.message);
      }
      renderDocument(body);
    } catch (error) {
      renderError(`Cannot update: ${error.message}.`);
    }
    clearTimeout(silenceTimer);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}

const mainElement = document.querySelector("main");
pollDocument(
  "status.json",
  MAX_SILENCE_MILLIS,
  (overview) => {
    renderOverview(overview);
    mainElement.className = "";
  },
  (message) => {
    renderState("unavailable", "Unknown", [`${message} Open the page of another node.`]);
    clearFigures();
    mainElement.className = "outdated";
  },
);
pollDocument(
  "hot-keys.json",
  FETCH_TIMEOUT_MILLIS,
  (hotKeys) => renderRows("hot-keys", hotKeys.map(createHotKeyRow), "No recent conflicts"),
  (message) => renderRows("hot-keys", [], message),
);
pollDocument(
  "tables.json",
  FETCH_TIMEOUT_MILLIS,
  (tables) => renderRows("tables", tables.map(createTableRow), "No records"),
  (message) => renderRows("tables", [], message),
);
