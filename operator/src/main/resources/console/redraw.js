// The whole page is drawn from the present state, a few times a second at most.

/** Lets a burst of the feed share one drawing. */
const GATHER_MS = 100;

let draw = () => {};
let planned = false;

/** @param {() => void} drawPage */
export function drawWith(drawPage) {
  draw = drawPage;
}

/** For what the operator did. */
export function redraw() {
  draw();
}

/** For what the cluster said. */
export function redrawSoon() {
  if (planned) return;
  planned = true;
  setTimeout(() => {
    planned = false;
    draw();
  }, GATHER_MS);
}
