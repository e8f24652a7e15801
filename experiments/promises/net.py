"""A cluster with each node, and the Java client, in a network namespace of its own. Nothing here can reach the machine's network."""
import http.client, json, os, shlex, signal, subprocess, sys, threading, time
NET = '10.77.0'
CLIENT = 'client'

def sh(*a, **k): return subprocess.run(a, check=True, capture_output=True, text=True, start_new_session=True, **k).stdout
def code(d): return (d.get('error') or {}).get('code', '')
def log(*a): print(time.strftime('%T'), *a, flush=True)

def inside():
    if not os.environ.get('IN_OWN_NET'):
        os.execvpe('unshare', ['unshare', '--net', '--mount', sys.executable, *sys.argv], dict(os.environ, IN_OWN_NET='1'))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

class Cluster:
    def __init__(s, al, dir, roles, sets, port):
        s.al, s.dir, s.port, s.p, s.loc, s.cmd, s.dirty = al, dir, port, {}, threading.local(), {}, set()
        os.makedirs('/run/netns', exist_ok=True)
        for m in '/run/netns', '/dev/shm': sh('mount', '-t', 'tmpfs', 'tmpfs', m)
        sh('sh', '-c', f'ip link set lo up; ip link add hub up type bridge; ip address add {NET}.254/24 dev hub')
        sh(al, 'cluster', 'init', '--dir', dir, '--port', str(port), *(f'--set={x}' for x in ['allow_plaintext_network=true', *sets]),
           *(f'{NET}.{i + 1}={r}' for i, r in enumerate(roles)))
        s.nodes = {n['id']: n for n in json.load(open(dir + '/cluster.json'))['nodes']}
        s.tok = open(dir + '/admin.token').read().strip()
        s.ip = {i: n['url'].split('//')[1].split(':')[0] for i, n in s.nodes.items()} | {CLIENT: NET + '.200'}
        s.remote = [i for i, n in s.nodes.items() if n.get('zone') == 'far']
        for k, i in enumerate(s.ip):
            sh('ip', 'netns', 'add', 'record-' + i); sh('ip', 'link', 'add', f'l{k}', 'up', 'master', 'hub', 'type', 'veth', 'peer', 'eth0', 'netns', 'record-' + i)
            s.on(i, 'sh', '-c', f'ip address add {s.ip[i]}/24 dev eth0; ip link set eth0 up; ip link set lo up; nft "add table inet f; add chain inet f input {{ type filter hook input priority 0; }}"')
        def prepare(i):
            if 'pointer' in s.nodes[i]['roles']: sh(al, 'cluster', 'format', '--cluster', dir + '/cluster.json', '--id', i)
            s.cmd[i] = sh(al, 'node', '--cluster', dir + '/cluster.json', '--id', i, '--print-command').strip()
        ts = [threading.Thread(target=prepare, args=(i,)) for i in s.nodes]; [t.start() for t in ts]; [t.join() for t in ts]
        s.lib = next(os.path.dirname(p) for w in shlex.split(s.cmd[next(iter(s.nodes))]) for p in w.split(':') if 'almanac-' in os.path.basename(p) and p.endswith('.jar'))
        for i in s.nodes: s.start(i)

    def cli(s, *a):
        "The command line of the build that the nodes run, even if the checkout has moved on."
        return [os.environ['JAVA_HOME'] + '/bin/java', '-Xmx512m', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '--enable-native-access=ALL-UNNAMED', '--sun-misc-unsafe-memory-access=allow',
                '-Dalmanac.home=' + os.path.dirname(os.path.dirname(s.al)), '-jar', s.lib + '/almanac-cli.jar', *a]
    def on(s, i, *a): return sh('ip', 'netns', 'exec', 'record-' + i, *a)
    def having(s, r): return [i for i, n in s.nodes.items() if r in n['roles']]
    def start(s, i):
        with open(f'{s.dir}/{i}.log', 'a') as o:
            print('--- start', time.strftime('%T'), file=o, flush=True)
            s.p[i] = subprocess.Popen(['ip', 'netns', 'exec', 'record-' + i, 'bash', '-c', 'exec ' + s.cmd[i]], stdout=o, stderr=o, start_new_session=True)
    def sig(s, i, g): s.p[i].send_signal(g)
    def kill(s, i): s.p[i].kill(); s.p[i].wait()
    def folder(s, i): return os.path.join(s.dir, s.nodes[i]['dir'])
    def drop(s, at, frm, extra=''):
        "Packets from the nodes frm are dropped as they arrive at `at`."
        frm = [f for f in frm if f != at]
        if frm: s.dirty.add(at); s.on(at, 'nft', f'add rule inet f input ip saddr {{ {",".join(s.ip[f] for f in frm)} }} {extra} drop')
    def cut(s, a, b):
        for x in a: s.drop(x, b)
        for x in b: s.drop(x, a)
    def heal(s):
        for i in list(s.dirty): s.on(i, 'nft', 'flush chain inet f input')
        s.dirty.clear()
    def stop(s):
        for p in s.p.values(): p.kill()
        for p in s.p.values(): p.wait()

    def r(s, n, m, p, b=None, key=None, h=None, t=10, tok=None):
        "One request. The status is 0 if there was no reply."
        cs = s.loc.__dict__.setdefault('c', {}); H = {'Authorization': 'Bearer ' + (tok or s.tok), **(h or {})}
        if isinstance(b, bytes) and b[:2] == b'\x1f\x8b': H['Content-Encoding'] = 'gzip'
        if key: H['Idempotency-Key'] = key
        if isinstance(b, (dict, list)): b = json.dumps(b).encode()
        c, at = cs.pop(n, (None, 0))
        if not c or time.time() - at > 5:
            c and c.close(); c = http.client.HTTPConnection(s.nodes[n]['url'].split('//')[1], timeout=min(t, 3))
        try:
            c.sock or c.connect(); c.sock.settimeout(t)
            try: c.request(m, p, b, H)
            except (BrokenPipeError, ConnectionResetError): pass
            x = c.getresponse(); d = x.read()
            if b and len(b) > 100000: c.close()
            else: cs[n] = (c, time.time())
        except (OSError, http.client.HTTPException) as e: c.close(); return 0, {'error': {'code': type(e).__name__, 'message': str(e)}}, {}
        return x.status, json.loads(d) if d and 'json' in x.headers.get('content-type', '') else {'raw': d}, x.headers
    def status(s):
        for n in s.having('commit') + s.having('build'):
            st, d, _ = s.r(n, 'GET', '/v1/status', t=5)
            if st == 200: return d
        return {}
    def leader(s): return next((n['id'] for n in s.status().get('nodes', ()) if n.get('pointer', {}).get('role') == 'leader'), None)
    def ready(s, secs):
        end = time.time() + secs
        while time.time() < end:
            d = s.status()
            if d and all(n['up'] and n['ready'] for n in d['nodes']) and not d['repair_backlog']: return True
            time.sleep(.4)
        return False
