// Draws state.json once a second. What a node reports is only ever set as text, never as markup.

/** Figures older than this are marked as old. A survey that meets a silent node takes 3 s. */
const FRESH_SECONDS_MAX = 6;
/** Nodes named on one line of troubles. The rest are counted. */
const TROUBLED_NAMES_MAX = 6;
/** Up to this many nodes, each is drawn with its name. */
const NAMED_NODES_MAX = 40;

const find = (selector) => document.querySelector(selector);
const total = (nodes, rate) => nodes.reduce((sum, node) => sum + node.rates[rate], 0);

let state;
/** When the server made `state`, by this browser's clock. */
let madeAt = Date.now();
let chosen;
/** The ids that the topology was laid out for, and what to refresh in it. */
let layout = { ids: undefined, painters: [] };

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  return made;
}

function scaled(value, unit) {
  const step = Math.min(4, Math.floor(Math.log10(Math.max(value, 1)) / 3));
  const digits = (value / 1000 ** step).toLocaleString("en", { maximumSignificantDigits: 3, maximumFractionDigits: 2, roundingPriority: "lessPrecision" });
  return `${digits} ${["", "k", "M", "G", "T"][step]}${unit}`;
}

const bitRate = (bytes) => (bytes === null ? "–" : scaled(bytes * 8, "bit/s"));
const wait = (seconds) => (seconds === null ? "–" : `${(seconds * 1000).toLocaleString("en", { maximumSignificantDigits: 2 })} ms`);
const perSecond = (count) => scaled(count, "/s");
const percent = (share) => (share === null ? "–" : `${(share * 100).toFixed(1)}%`);
const span = (seconds) => (seconds < 120 ? `${Math.round(seconds)} s` : `${Math.round(seconds / 60)} min`);
const junkOf = (node) => Object.values(node.rates.junk).reduce((sum, rate) => sum + rate, 0);

/** A chart runs from 0 to its highest point, or to `ceiling` if that is higher. */
function drawTile(name, format, ceiling) {
  const points = state.history.filter((point) => point[name] !== null);
  const [first, last] = [state.history[0], state.history.at(-1)];
  const top = Math.max(ceiling, ...points.map((point) => point[name]));
  const x = (point) => (100 * (point.seconds - first.seconds)) / (last.seconds - first.seconds || 1);
  const line = points.map((point) => `${x(point)},${100 - (100 * point[name]) / top}`);
  const area = points.length ? [`${x(points[0])},100`, ...line, `${x(points.at(-1))},100`] : [];
  const chart = shape("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" });
  chart.append(shape("polygon", { points: area.join(" ") }), shape("polyline", { points: line.join(" ") }));
  find(`#${name} figure`).replaceChildren(
    element("span", "top", `0 to ${format(top)}`),
    chart,
    element("span", "", `${span(last.seconds - first.seconds)} ago`),
    element("span", "", "now"),
  );
  find(`#${name} output`).textContent = state.verdict.state === "unknown" ? "–" : format(last[name]);
}

function drawRevocation() {
  const { revoked_keys: keys, reached, of } = state.revocation;
  const known = keys ? [`${reached} of ${of}`, `nodes have applied revocation ${keys}`] : ["none", "no key is revoked"];
  const [figure, words] = state.revocation_is_current ? known : ["unknown", "no node that answers hears from the registry"];
  find("#revocation output").textContent = figure;
  Object.assign(find("#revocation progress"), { max: of || 1, value: keys && state.revocation_is_current ? reached : 0 });
  find("#revocation p").textContent = words;
}

function classesOf(node) {
  const revoked = node.figures?.revoked_keys ?? Infinity;
  const [base] = Object.entries({
    down: node.health === "down",
    unhealthy: node.health === "unhealthy",
    degraded: node.has_fault,
    draining: node.standing === "draining",
    busy: node.rates.content_bytes > 0,
    idle: true,
  }).find(([, holds]) => holds);
  return [
    "node",
    base,
    node.flooded && "attacked",
    revoked < state.revocation.revoked_keys && "behind",
    node.figures?.leader && "leader",
  ].filter(Boolean).join(" ");
}

/** The legend's words for a node's classes. */
function wordsFor(classes) {
  const shown = [...document.querySelectorAll(".legend li")].filter((item) => classes.contains(item.dataset.for));
  return shown.map((item) => item.textContent).join(", ");
}

/** Makes an element that `paint` refreshes in place, so that focus and hover survive an update. */
function live(tag, className, paint) {
  const made = element(tag, className);
  layout.painters.push(() => paint(made));
  return made;
}

function liveRate(tag, className, indexes, describe) {
  return live(tag, className, (made) => {
    made.textContent = describe(bitRate(total(indexes.map((index) => state.nodes[index]), "content_bytes")));
  });
}

function cells(indexes) {
  return element("div", "nodes", ...indexes.map((index) => {
    const { id } = state.nodes[index];
    const cell = live("button", "", (made) => {
      made.className = classesOf(state.nodes[index]);
      made.ariaPressed = id === chosen;
      made.ariaLabel = `${id}: ${wordsFor(made.classList)}`;
    });
    return Object.assign(cell, { textContent: id, title: id, onclick: () => { chosen = id === chosen ? undefined : id; draw(); } });
  }));
}

function box(title, rate, indexes, roles) {
  const rows = roles.flatMap((role) => {
    const own = ofRoles(indexes, role);
    return [element("p", "role", `${role} × ${own.length}`), cells(own)];
  });
  return element("div", "box", element("h3", "", title, rate), ...rows);
}

const ofRoles = (indexes, ...roles) => indexes.filter((index) => roles.includes(state.nodes[index].role));

function layOut() {
  const all = [...state.nodes.keys()];
  const groups = (indexes, key) => [...Map.groupBy(indexes, (index) => state.nodes[index][key])];
  const rate = (indexes) => liveRate("span", "", indexes, (text) => text);
  const origins = ofRoles(all, "origin");
  find("#topology").className = all.length <= NAMED_NODES_MAX ? "few" : "";
  find("#topology").replaceChildren(
    element("div", "tier",
      box("Registry", "", all, ["registry"]),
      ...groups(origins, "group").map(([name, own]) => box(`Group ${name}`, rate(own), own, ["origin"]))),
    liveRate("p", "flow", origins, (text) => `↓ ${text} from origins to cores`),
    element("div", "tier regions",
      ...groups(ofRoles(all, "core", "edge"), "region")
        .map(([name, own]) => box(name, rate(ofRoles(own, "edge")), own, ["core", "edge"]))),
    liveRate("p", "flow", ofRoles(all, "edge"), (text) => `↓ ${text} from edges to players`),
  );
}

function drawTopology() {
  const ids = state.nodes.map((node) => node.id).join();
  if (ids !== layout.ids) {
    layout = { ids, painters: [] };
    layOut();
  }
  layout.painters.forEach((paint) => paint());
}

/** Shows the chosen node, or else the one that is flooded most. */
function drawDetails() {
  const flood = (node) => (node.flooded ? node.figures.held_back : 0) + junkOf(node);
  const node = state.nodes.find((node) => node.id === chosen)
    ?? state.nodes.reduce((worst, node) => (flood(node) >= flood(worst) ? node : worst));
  const { figures, rates } = node;
  const asks = rates.hits + rates.misses;
  const facts = {
    Role: `${node.role} in ${node.region}`,
    Health: node.trouble ?? node.health,
    Standing: node.standing,
    Version: figures?.version,
    Sending: bitRate(rates.content_bytes),
    "Hit ratio": percent(asks ? rates.hits / asks : null),
    Failing: perSecond(rates.failed),
    Junk: perSecond(junkOf(node)),
    "Connections held back": figures?.held_back,
    "Lease age": figures?.lease_age_seconds?.toFixed(1).concat(" s"),
    Memory: figures && scaled(figures.resident_bytes, "B"),
  };
  find("#details h2").textContent = node.id;
  find("#details p").textContent = node.id === chosen ? "Press it again to let it go." : "Press a node to follow it.";
  find("#details dl").replaceChildren(...Object.entries(facts)
    .flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value ?? "–")]));
}

/** Nodes with the same trouble share a line, so that a lost region takes one. */
function drawTroubles() {
  const troubles = Map.groupBy(state.nodes.filter((node) => node.trouble !== null), (node) => node.trouble);
  find("#trouble").hidden = troubles.size === 0;
  find("#trouble ul").replaceChildren(...[...troubles].map(([trouble, nodes]) => {
    const names = nodes.slice(0, TROUBLED_NAMES_MAX).map((node) => node.id).join(", ");
    const more = nodes.length > TROUBLED_NAMES_MAX ? ` and ${nodes.length - TROUBLED_NAMES_MAX} more` : "";
    return element("li", "", element("b", "", names + more), ` ${trouble}`);
  }));
}

/** Runs on a timer of its own, so that it can say that no new figures are coming. */
function drawVerdict() {
  const age = (Date.now() - madeAt) / 1000;
  const isStale = age > FRESH_SECONDS_MAX;
  const sentence = isStale
    ? `These figures are ${span(age)} old: ridgeline watch has sent no newer ones.`
    : state?.verdict.sentence || "Reading the nodes…";
  document.body.classList.toggle("stale", isStale);
  find("#verdict").className = isStale ? "" : state?.verdict.state ?? "";
  // A screen reader speaks it each time that it is set.
  if (find("#verdict").textContent !== sentence) find("#verdict").textContent = sentence;
}

function draw() {
  drawVerdict();
  if (state.nodes.length === 0) return;
  const healthy = state.nodes.filter((node) => node.health === "healthy");
  find("#summary").textContent = `${healthy.length} of ${state.nodes.length} nodes are healthy`;
  drawTroubles();
  drawTile("goodput", bitRate, 125_000);
  drawTile("first_byte", wait, 0.01);
  drawTile("rate", bitRate, 125_000);
  const latest = state.history.at(-1);
  find("#first_byte p").textContent = `at edges, for 95% of downloads; median ${wait(latest.first_byte_median)}`;
  find("#rate p").textContent = `median; the slowest 5% get under ${bitRate(latest.rate_slowest)}`;
  drawTile("failed", perSecond, 10);
  drawTile("attack", perSecond, 100);
  drawTile("hit_ratio", percent, 1);
  const kinds = Object.entries(state.junk).sort(([, a], [, b]) => b - a);
  find("#attack p").textContent = kinds.map(([kind, rate]) => `${kind} ${perSecond(rate)}`).join(", ") || "none";
  drawRevocation();
  drawTopology();
  drawDetails();
}

async function refresh() {
  try {
    const response = await fetch("state.json", { signal: AbortSignal.timeout(1000 * FRESH_SECONDS_MAX) });
    state = await response.json();
    madeAt = Date.now() - 1000 * response.headers.get("Age");
  } catch {
    return; // The figures age, and the headline says so.
  } finally {
    setTimeout(refresh, 1000);
  }
  draw();
}

const servedSection = Object.assign(element("section", ""), { id: "served", hidden: true });
find("main").after(servedSection);

/** Each publisher, and under it those of its releases that are among the largest. */
async function refreshServed() {
  try {
    const rows = await (await fetch("served.json", { signal: AbortSignal.timeout(1000 * FRESH_SECONDS_MAX) })).json();
    const line = (cell, className, ...texts) => element("tr", className, ...texts.map((text) => element(cell, "", text)));
    const lines = [...Map.groupBy(rows, (row) => row.publisher).values()].flat().map((row) =>
      line("td", row.name ? "release" : "", decodeURIComponent(row.name) || row.publisher, scaled(row.bytes, "B"), scaled(row.downloads ?? 0, "")));
    servedSection.hidden = rows.length === 0;
    servedSection.replaceChildren(
      element("h2", "", "Served in the last day, by the edges' word"),
      element("table", "", line("th", "", "Publisher and release", "Bytes", "Downloads"), ...lines),
    );
  } catch {
    // The last figures stay, and the headline says that they are old.
  } finally {
    setTimeout(refreshServed, 2000);
  }
}

setInterval(drawVerdict, 500);
refreshServed();
refresh();
