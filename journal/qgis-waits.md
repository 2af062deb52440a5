# Which events the QGIS plugin handles while it waits

A provider's calls are synchronous, and many come on QGIS's main thread. A wait of over half a second showed a dialog and handled events behind it. That crashed QGIS within a paint,
and let a table's cell change the buffer in the middle of a commit. The obvious rule is to handle no events in a provider's call. But a dialog's Cancel is an event too.

| Option | Verdict |
| --- | --- |
| No events at all | The window freezes for up to 30 s a request, and a table asks once for each cell. Not built |
| Only the dialog's events | Qt cannot do it. `processEvents` delivers all posted events, and a filter can drop one but not keep it for later. Not built |
| A dialog in a second process | The window would still stand still, unpainted. Not built |
| Fetch before telling a layer of a change | It covers the index after a refresh, but neither the first one nor one after a pan. It would read a whole layer at each of a colleague's saves. Not built |
| Events behind a modal dialog, except where they are known to harm | Chosen |

So there are four rules, in `waiting.py`, `calm.py`, `snapping.py` and `saving.py`:

1. Within a paint no event is handled. The read gives up, and the paint is repeated. Finding a widget that paints took about 20 ms, so it is looked for only after the quiet half second.
2. A save closes open cells first. A change of a buffer during a save makes QGIS keep all edits, and the next save sends only the rest.
3. The plugin's own timers do nothing within a wait, and a layer hears of changes only when QGIS is neither indexing it nor being typed in.
4. A snapping index gives up when the window waits for it and the cluster is silent.

Other plugins' timers still run within a slow call, as they do behind QGIS's own progress dialogs.

The seeded test in a busy window found one more crash in its first run, which no tester had seen: [a closed cell's wrapper](bugs/qgis-asked-a-closed-cell-for-its-widget.md).
