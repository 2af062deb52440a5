"""A long edit from its workspace to its landing, with accounts, and without a terminal."""

import gc
import json
import ssl
import threading
import zipfile
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer

import qgis.utils
from qgis.core import QgsApplication, QgsAuthCertUtils, QgsAuthMethodConfig, QgsProject, QgsVectorLayer
from qgis.gui import QgsGui
from qgis.PyQt.QtWidgets import QMenu
from service import Service
from staff import Staff
from varde_qgis.address import Server, connections, keep_connections

from qgis_plugin.desk import answer, answering, iface, messages, panel, press, until, workspace
from qgis_plugin.editing import draw, edit, merge, refused, save, set_value, split
from qgis_plugin.roads import Roads, road, shape

A, B = [(0, 0), (400, 0)], [(400, 0), (400, 300)]


def junction(live, **options):
    return Roads(live, road(*A, name="a", limit=50), road(*B, name="b", limit=50), **options)


def sign_in(person, method="Basic", settings=None):
    """The id of the credentials that QGIS has stored."""
    manager, config = QgsApplication.authManager(), QgsAuthMethodConfig(method)
    assert manager.setMasterPassword("for the tests", True)
    assert manager.storeCertAuthorities(QgsAuthCertUtils.certsFromFile(person.authority))
    manager.rebuildCaCertsCache()
    manager.rebuildTrustedCaCertsCache()
    config.setName("Varde")
    config.setConfigMap(settings or {"username": "anyone", "password": person.secret})
    assert manager.storeAuthenticationConfig(config)[0]
    with suppress(ssl.SSLError):  # This clears the error that QGIS has left in this thread's OpenSSL.
        ssl.create_default_context().set_ciphers("none")
    return config.id()


def switch_to(name):
    places = panel().places
    places.showPopup()
    places.hidePopup()
    place = next(at for at in range(places.count()) if places.itemText(at).startswith(name))
    with answering():
        places.activated.emit(place)


def limits(layer):
    return sorted((one["name"], one["limit"]) for one in layer.getFeatures())


def test_two_editors_answer_a_clash_review_and_land(secured, tmp_path):
    staff = Staff(secured)
    roads = junction(staff.root)
    karis, olas, pers = (
        roads.layer(options=f"authcfg={sign_in(*one)}")
        for one in (
            (staff.kari,),
            (staff.ola, "APIHeader", {"Authorization": f"Bearer {staff.ola.secret}"}),
            (staff.per,),
        )
    )
    iface.setActiveLayer(karis)
    press("New…", "<b>The bypass</b>")
    assert "no account 'nobody'" in press("Share…", "nobody")
    press("Share…", "ola")
    set_value(karis, edit(karis)["a"], limit=80)
    save(karis)

    iface.setActiveLayer(olas)
    switch_to("<b>The bypass</b> (kari)")
    assert limits(olas) == [("a", 80), ("b", 50)]
    edit(olas)
    draw(olas, shape((400, 300), (500, 300)), name="c", limit=40)
    save(olas)
    iface.setActiveLayer(karis)
    until(lambda: limits(karis) == [("a", 80), ("b", 50), ("c", 40)] and len(panel().changes.findings) == 2)
    assert sorted(one.text for one in panel().changes.findings) == ["Added, by ola", "Changed limit, by kari"]

    roads.change("a", limit=30)
    roads.change("b", limit=60)  # No clash: nobody has changed it or its shape.
    staff.root.call("PATCH", f"/collections/{roads.name}", 200, json={"requireApproval": True})
    [clash] = until(lambda: panel().clashes.findings)
    assert clash.text == "You have both changed limit" and not panel().buttons["Rebase"].isEnabled()
    assert [panel().clashes.table.item(0, column).text() for column in range(3)] == ["50", "80", "30"]
    answer(panel().clashes, "Keep mine")
    press("Rebase")
    assert limits(karis) == [("a", 80), ("b", 60), ("c", 40)] and not panel().clashes.findings
    set_value(karis, edit(karis)["b"], limit=70)  # The same layer goes on.
    save(karis)
    press("Land…", "Too soon")
    assert "approv" in messages() and workspace()
    press("Ask for review…", "per")

    iface.setActiveLayer(pers)
    switch_to("<b>The bypass</b>")
    set_value(pers, edit(pers)["a"], limit=10)
    refused(pers)
    pers.rollBack()
    roads.live, root = staff.ola, roads.live
    roads.commit(
        {"op": "insert", "feature": road((0, 50), (9, 50), name="d", limit=20)}, workspace=workspace()
    )
    roads.live = root
    assert not press("Approve…") and "Somebody has altered" in messages()
    assert "the 4 changes" in press("Approve…") and "Approved by per" in panel().state.text()

    for layer in (karis, olas):
        layer.commitChanges()
    iface.setActiveLayer(karis)
    project, path = QgsProject.instance(), str(tmp_path / "bypass.qgz")
    own, karis = workspace(), karis.id()
    assert project.write(path)
    with zipfile.ZipFile(path) as archive:
        assert not any(staff.kari.secret.encode() in archive.read(name) for name in archive.namelist())
    iface.newProject(False)
    assert iface.addProject(path)
    iface.setActiveLayer(project.mapLayer(karis))
    assert until(workspace) == own
    landed = [("a", 80), ("b", 70), ("c", 40), ("d", 20)]
    assert limits(project.mapLayer(karis)) == landed and len(roads.stored()) == 2
    press("Land…", "The bypass")
    assert not workspace() and [row[:2] for row in roads.stored("limit")] == landed == limits(
        project.mapLayer(karis)
    )

    iface.newProject(False)
    assert iface.addProject(path)  # It still names the workspace.
    iface.setActiveLayer(project.mapLayer(karis))
    assert not workspace() and "has landed, so your layers went back" in messages()
    assert all(limits(layer) == landed for layer in project.mapLayers().values())
    press("New…", "The next")
    assert "went back" not in messages()


def test_a_connection_lists_its_collections(secured):
    staff = Staff(secured)
    roads = junction(staff.root)
    model = iface.browserModel()
    model.initialize()
    root = model.dataItem(model.findPath("varde:"))
    menu = QMenu()
    for provider in QgsGui.dataItemGuiProviderRegistry().providers():
        if provider.name() == "Varde":
            provider.populateContextMenu(root, menu, [root], None)
    for url, problem in (
        ("maps.example", "Give the address"),
        (secured.url.replace("//", "//a:b@"), "Keep the token out"),
    ):
        with answering("Maps", url) as said:
            menu.actions()[0].trigger()
        assert problem in said[0] and not connections()
    keep_connections({"Maps": Server(secured.url, sign_in(staff.guest)), "Stranger": Server(secured.url)})
    root.refresh()

    def children(item):
        gc.collect()
        place = model.findItem(item)
        model.fetchMore(place)
        return {
            one.name(): one
            for one in (model.dataItem(model.index(at, 0, place)) for at in range(model.rowCount(place)))
        }

    found = until(lambda: children(root))
    assert "token" in next(iter(until(lambda: children(found["Stranger"]))))
    [uri] = until(lambda: children(found["Maps"]))[roads.name].mimeUris()
    layer = iface.addVectorLayer(uri.uri, uri.name, uri.providerKey)
    assert limits(layer) == [("a", 50), ("b", 50)]
    set_value(layer, edit(layer)["a"], limit=10)
    assert "editor" in refused(layer)
    forgetful = sign_in(staff.guest, settings={"username": "guest", "realm": staff.guest.secret})
    tokenless = QgsVectorLayer(
        f"url='{secured.url}' collection='{roads.name}' authcfg={forgetful}", "", "varde"
    )
    assert "as their password" in tokenless.dataProvider().error().summary()
    missing = QgsVectorLayer(uri.uri.replace(roads.name, "none"), "none", "varde")
    assert not missing.isValid() and "no collection" in missing.dataProvider().error().summary()
    assert not list(missing.getFeatures())


def test_a_token_comes_from_qgiss_sign_on(secured):
    staff = Staff(secured)
    roads = junction(staff.root)

    class Tokens(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps({"access_token": staff.kari.secret, "expires_in": 3600}).encode())

    with HTTPServer(("127.0.0.1", 0), Tokens) as issuer:
        threading.Thread(target=issuer.serve_forever, daemon=True).start()
        flow = {"grantFlow": 2, "configType": 1, "accessMethod": 0, "requestTimeout": 60, "version": 1}
        flow |= {
            "tokenUrl": f"http://127.0.0.1:{issuer.server_port}/token",
            "clientId": "qgis",
            "clientSecret": "-",
        }
        settings = {"oauth2config": json.dumps(flow | {"username": "kari", "password": "-"})}
        layer = roads.layer(options=f"authcfg={sign_in(staff.kari, 'OAuth2', settings)}")
        set_value(layer, edit(layer)["a"], limit=80)
        save(layer)
        issuer.shutdown()
    history = staff.root.get(f"/collections/{roads.name}/items/{roads.ids['a']}/history")
    assert history["versions"][0]["author"] == "kari"


def test_layers_outlast_the_plugins_upgrade(cluster):
    roads = junction(Service(cluster.url))
    layer = roads.layer()
    press("New…", "Long")
    own = workspace()
    edit(layer)
    layer.commitChanges()
    old = layer.dataProvider()  # Python may keep it.
    qgis.utils.reloadPlugin("varde_qgis")
    assert until(workspace) == own and layer.dataProvider() is not old
    set_value(layer, edit(layer)["a"], limit=80)
    save(layer)
    until(lambda: panel().changes.findings)
    assert roads.stored("limit")[0] == ("a", 50, A)


def test_a_junction_that_has_moved_stops_the_landing(cluster):
    roads = junction(Service(cluster.url))
    layer = roads.layer()
    edit(layer)
    draw(layer, shape((400, 0), (500, 0)), name="c")
    press("New…", "A side road")  # The unsaved edit comes along.
    save(layer)
    assert len(roads.stored()) == 2
    roads.change("a", (0, 0), (390, 5))
    press("Land…")
    assert [one.id for one in panel().clashes.findings] == [roads.ids["a"]] and len(roads.stored()) == 2
    press("Rebase")
    press("Land…")
    assert len(roads.stored()) == 3 and "Nothing has landed" not in messages()


def test_splits_and_merges_are_sent_as_such(cluster):
    roads = junction(Service(cluster.url))
    layer = roads.layer()
    press("New…", "Pieces")
    edit(layer)
    split(layer, 100)
    [piece] = layer.editBuffer().addedFeatures()
    layer.changeGeometry(piece, shape((100, 50), (400, 50)))  # The server would not recognise it there.
    save(layer)
    roads.change("a", limit=30)
    [clash] = until(lambda: panel().clashes.findings)
    assert clash.text.endswith("in 2 pieces") and not clash.choices
    press("Rebase")
    press("Land…")
    assert [row[:2] for row in roads.stored("limit")] == [("a", 30), ("a", 30), ("b", 50)]

    roads = junction(roads.live)
    layer = roads.layer()
    numbers = edit(layer)
    merge(layer, numbers["a"], numbers["b"])
    [number] = layer.editBuffer().addedFeatures()
    layer.changeGeometry(number, shape((0, 50), (900, 50)))  # Nor this.
    save(layer)
    [heir] = roads.features()
    latest = roads.live.get(f"/collections/{roads.name}/items/{heir['id']}/history")["versions"][0]
    assert sorted(latest["joinedFrom"]) == sorted(roads.ids.values())


def test_edits_outlast_a_workspace_that_a_colleague_discards(cluster):
    roads = junction(Service(cluster.url))
    layer = roads.layer()
    press("New…", "Doomed")
    set_value(layer, edit(layer)["a"], limit=80)
    roads.live.call("DELETE", f"/workspaces/{workspace()}", 204)
    until(lambda: "is discarded" in panel().state.text())
    refused(layer)
    assert roads.stored("limit")[0] == ("a", 50, A)
    switch_to("The live map")
    save(layer)
    assert roads.stored("limit")[0] == ("a", 80, A)


def test_a_commit_is_undone_from_a_features_history(cluster):
    roads = junction(Service(cluster.url), historySeconds=3600)
    layer = roads.layer()
    number = edit(layer)["a"]
    split(layer, 100)
    save(layer)
    layer.selectByIds([number])
    press("Show history")
    assert [one.text[20:] for one in panel().history.findings] == ["Changed its shape", "Added"]
    press("Undo…", "Whole again")
    assert len(panel().changes.findings) == 2 and len(roads.stored()) == 3
    press("Land…")
    assert roads.stored() == [("a", A), ("b", B)] and layer.featureCount() == 2
