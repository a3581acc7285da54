// Keys are users' text, so every string enters the page through textContent.

const POLL_INTERVAL_MILLIS = 1000;
const FETCH_TIMEOUT_MILLIS = 8000;
const LATENCY_WINDOW_LENGTH = 5;
const RATE_HISTORY_LENGTH = 120;

const recentOverviews = [];
const commitRates = [];

const getElement = (id) => document.getElementById(id);
const formatCount = (value) => Math.round(value).toLocaleString("en-US");
const formatMember = (member) => `${member.nodeId}/${member.incarnation}`;
const formatBytes = (bytes = "") => (typeof bytes === "string" ? bytes : `base64:${bytes.base64}`);

function createElement(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

function createRow(cells, className) {
  const row = createElement("tr", "", className);
  row.append(...cells.map((cell) => createElement("td", cell)));
  return row;
}

function renderRows(id, rows, emptyText) {
  const emptyRow = createRow([emptyText]);
  Object.assign(emptyRow.firstChild, { className: "empty", colSpan: 5 });
  getElement(id).replaceChildren(...(rows.length > 0 ? rows : [emptyRow]));
}

function renderState(className, text, problems) {
  Object.assign(getElement("state"), { className, textContent: text });
  getElement("problems").replaceChildren(...problems.map((problem) => createElement("li", problem)));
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
    .sort(([a], [b]) => b.values.reader_applied_offset - a.values.reader_applied_offset);
  const commitCount = pair ? pair[1].values.replay_commits_total - pair[0].values.replay_commits_total : 0;
  const rate = (1000 * commitCount) / (later.timeMillis - earlier.timeMillis);
  getElement("commit-rate").textContent = pair ? formatCount(rate) : "–";
  commitRates.push(rate);
  commitRates.splice(0, commitRates.length - RATE_HISTORY_LENGTH);
  const maxRate = Math.max(1, ...commitRates);
  const step = RATE_HISTORY_LENGTH / Math.max(1, commitRates.length - 1);
  const points = commitRates.map((value, index) => `${index * step},${31 - (30 * value) / maxRate}`);
  getElement("commit-history").setAttribute("points", points.join(" "));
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
  getElement(id).textContent = counts.some((count) => count > 0)
    ? `${formatQuantile(counts, bounds, 0.5)} / ${formatQuantile(counts, bounds, 0.99)} ms`
    : "–";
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

function createNodeRow({ member, isUp }, { status, roles, metrics }) {
  const values = metrics.find((node) => node.member.nodeId === member.nodeId)?.values ?? {};
  const readerLag = values.reader_ready === "0" ? "not serving" : values.reader_lag_offsets ?? "";
  return createRow(
    [
      member.nodeId,
      isUp ? "up" : "down",
      (roles[member.nodeId] ?? []).join(", ").toLowerCase(),
      findGroups(status.layout, member).join(", "),
      readerLag,
    ],
    isUp ? "" : "down",
  );
}

function formatAge(ageMillis) {
  const seconds = Math.round(ageMillis / 1000);
  const [count, unit] =
    seconds < 120 ? [seconds, "s"] : seconds < 7200 ? [seconds / 60, "min"] : [seconds / 3600, "h"];
  return `${formatCount(count)} ${unit} ago`;
}

function renderOverview(overview) {
  const { status } = overview;
  if (!status) {
    throw new Error("no layout server answers");
  }
  const problems = status.problems.map(({ cause, remedy }) => `${cause} ${remedy}`);
  if (!status.isAvailable) {
    renderState("unavailable", "Unavailable", problems);
  } else if (!status.isFullyReplicated) {
    renderState("degraded", "Available, not fully replicated", problems);
  } else {
    renderState("healthy", "Available, fully replicated", problems);
  }
  getElement("summary").textContent =
    `cluster ${overview.clusterId} · epoch ${status.layout.epoch} · ` +
    `${formatCount(status.watermark - status.trimOffset)} entries in the log`;
  renderRows("nodes", status.nodes.map((node) => createNodeRow(node, overview)), "No nodes");
  const epochRows = status.epochChanges.map((change) =>
    createRow([change.epoch, change.reason, formatAge(change.ageMillis)]),
  );
  renderRows("epochs", epochRows.reverse(), "No epoch yet");

  const previous = recentOverviews.at(-1);
  if (previous && previous.timeMillis !== overview.timeMillis) {
    renderCommitRate(previous, overview);
    renderLatency("commit-latency", "gateway_commit_latency", recentOverviews[0], overview);
    renderLatency("read-latency", "gateway_read_latency", recentOverviews[0], overview);
  }
  recentOverviews.push(overview);
  recentOverviews.splice(0, recentOverviews.length - LATENCY_WINDOW_LENGTH);
}

function createHotKeyRow({ hash, key, isRange, conflictCount }) {
  const cells = key
    ? [key.table, formatBytes(key.partitionKey), isRange ? "(range)" : formatBytes(key.sortKey)]
    : ["", `(no record, hash ${BigInt.asUintN(64, BigInt(hash)).toString(16)})`, ""];
  return createRow([...cells, formatCount(conflictCount)]);
}

async function pollDocument(path, renderDocument, renderError) {
  for (;;) {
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
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}

const mainElement = document.querySelector("main");
pollDocument(
  "status.json",
  (overview) => {
    renderOverview(overview);
    mainElement.className = "";
  },
  (message) => {
    renderState("unavailable", "Unknown", [message]);
    mainElement.className = "outdated";
  },
);
pollDocument(
  "hot-keys.json",
  (hotKeys) => renderRows("hot-keys", hotKeys.map(createHotKeyRow), "No recent conflicts"),
  (message) => renderRows("hot-keys", [], message),
);
