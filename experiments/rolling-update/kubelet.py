"""Stands in for the kubelet: runs each pod's own command, probe and preStop as plain processes. See run."""
import datetime, glob, json, os, shutil, signal, ssl, subprocess, sys, threading, time, urllib.request

folder, api, port = sys.argv[1:4]
FIRST_HOST = {"db": 2, "work": 7, "edge": 9}
PODS = api + "/api/v1/namespaces/default/pods"


def opener(authority):
    trust = ssl.create_default_context(cafile=authority)
    trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))


kubernetes, almanac = opener(folder + "/certs/apiserver.crt"), opener(folder + "/prod/tls/ca.pem")


def call(method, path, body=None):
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    request = urllib.request.Request(PODS + path, body and json.dumps(body).encode(), {"Authorization": "Bearer local", "Content-Type": kind}, method=method)
    return json.load(kubernetes.open(request))


def log(name, what):
    print(time.strftime("%T"), name, what, flush=True)


def is_healthy(name):
    part, number = name.split("-")
    try:
        return almanac.open(f"https://127.0.0.{FIRST_HOST[part] + int(number)}:{port}/health", timeout=5).status == 200
    except OSError:
        return False


def run(pod):
    name, container = pod["metadata"]["name"], pod["spec"]["containers"][0]
    data = f"{folder}/{name}"
    environment = dict(os.environ, HOSTNAME=name, PATH=f"{folder}/images/{container['image']}/bin:{os.environ['PATH']}")
    output = open(data + ".log", "a")

    def start(words):
        words = [word.replace("/data", data).replace("/secret", folder) for word in words]
        return subprocess.Popen(words, env=environment, stdout=output, stderr=output)

    call("POST", f"/{name}/binding", {"metadata": {"name": name}, "target": {"kind": "Node", "name": name}})
    log(name, "starts " + container["image"])
    node, was_ready = start(container["command"] + container["args"]), None
    running[name] = node
    while "deletionTimestamp" not in call("GET", "/" + name)["metadata"]:
        if (ready := is_healthy(name)) != was_ready:
            now = datetime.datetime.now(datetime.UTC).strftime("%FT%TZ")
            condition = {"type": "Ready", "status": str(ready), "lastTransitionTime": now}
            call("PATCH", f"/{name}/status", {"status": {"phase": "Running", "conditions": [condition]}})
            log(name, f"ready: {ready}")
            was_ready = ready
        time.sleep(2)
    log(name, f"preStop gave {start(container['lifecycle']['preStop']['exec']['command']).wait()}")
    node.terminate()
    node.wait()
    # A new pod has a new /dev/shm.
    for link in glob.glob(f"/dev/shm/almanac-{os.getuid()}/*/folder"):
        if os.path.islink(link) and os.readlink(link).startswith(data + "/"):
            shutil.rmtree(os.path.dirname(link))
    call("DELETE", f"/{name}?gracePeriodSeconds=0")


running, seen = {}, set()
signal.signal(signal.SIGTERM, lambda *_: ([node.kill() for node in running.values()], os._exit(0)))
while True:
    for pod in call("GET", "")["items"]:
        if pod["metadata"]["uid"] not in seen:
            seen.add(pod["metadata"]["uid"])
            threading.Thread(target=run, args=[pod]).start()
    time.sleep(1)
