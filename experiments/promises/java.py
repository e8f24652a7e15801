"""The Java client with local tables. Its processes run in the namespace that can be cut off, and are killed and started again from their folders."""
import glob, json, os, queue, subprocess, types
import stories
from net import CLIENT, code, sh
from readers import note, some, token
from shape import *
from stories import Over, Story, csv, fact
from wire import *

class Probe:
    def __init__(s, name, tok, budget=64 << 20, lease=86400):
        C = W.C; s.name, s.folder, s.waiting, s.lock = f'{name}-{nid()}', f'{C.dir}/local-{name}', {}, threading.Lock(); urls = ','.join(C.nodes[n]['url'] for n in C.nodes if n not in C.remote)
        s.p = subprocess.Popen(['ip', 'netns', 'exec', 'record-' + CLIENT, os.environ['JAVA_HOME'] + '/bin/java', '-Xmx400m', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '--enable-native-access=ALL-UNNAMED', '-cp', classpath(), 'Probe', urls, s.folder, str(budget), str(lease)],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(C.dir + '/probe.log', 'a'), text=True, env=os.environ | {'PROBE_TOKEN': tok})
        threading.Thread(target=s.listen, daemon=True).start()
    def listen(s):
        for line in s.p.stdout:
            if line.endswith('\n') and (q := s.waiting.pop((x := line.split(' ', 1))[0], None)): q.put(json.loads(x[1]))
        for q in list(s.waiting.values()): q.put(None)
    def ask(s, *words):
        "None if the process has ended."
        id = str(nid()); q = s.waiting[id] = queue.Queue()
        try:
            with s.lock: print(id, *words, file=s.p.stdin, flush=True)
            return q.get(timeout=120) if s.p.poll() is None else None
        except OSError: return None
        except queue.Empty: fact('C8 a call ends', False, s.name, words[:3])
    def get(s, t, key, least=0): return (s.ask('get', t, least, key) or [{}])[0]
    def kill(s): s.p.kill(); s.p.wait()
    def holds(s, marker):
        def has(p):
            try: return marker.encode() in open(p, 'rb').read()
            except OSError: return False
        return [p for p in glob.glob(s.folder + '/**', recursive=True) if has(p)]
def classpath(): return f'{W.C.dir}/classes:{W.C.lib}/*'

Main = types.SimpleNamespace(probe=None, token=None)

def keep_running():
    "Starts the enricher, and kills it after a while, or in a cut."
    Main.token = Main.token or Story().ok('POST', '/v1/tokens', {'access': 'read'})['token']; in_cut = CLIENT_CUT.value; known = Main.probe and Main.probe.answered
    p = Probe('main', Main.token, ch((64 << 20, 64 << 20, 3 << 20))); p.answered = False; rec('start', n=p.name, t=now() - 9); p.ask('keep', 'u', 0); p.ask('keep', 'v', 0); Main.probe = p; start = now(); end = start + random.uniform(60, 240)
    if in_cut and known:
        r = p.get('v/s2', 'k1')
        if CLIENT_CUT.value == in_cut: fact('LT6 a new process answers in an outage', r.get('local') and r['stale'], r)
    again = rnd() < .85
    while now() < end and not STOP.value and not (again and CLIENT_CUT.value > start and now() > CLIENT_CUT.value + 8):
        time.sleep(1)
        if not p.answered and now() > start + 12 and p.get('v/s2', 'k1').get('local'): time.sleep(10); p.answered = True
    p.kill()

def read(mode):
    if not (p := Main.probe): return
    asks = [(t := ch(list(TABLES)), some(t)[:40], token(t, ch((0, mode)))) for _ in range(ch((1, 1, 6)))]; t0 = now(); cut = CLIENT_CUT.value
    got = p.ask('get', *(x for t, ks, v in asks for x in (t, v, ','.join(f'k{k}' for k in ks)))); t1 = now()
    for a, r in zip(asks, got if isinstance(got, list) else [got] * len(asks) if got else ()): note(p.name, *a, 'local' if r.get('local') else 'java', t0, 200, r, t1)
    if got and cut and t0 > cut + 6 and CLIENT_CUT.value: fact('LT5 lookups fail quickly in an outage~', t1 - t0 < .5, p.name, t0, t1)
def spin():
    if (p := Main.probe) and (r := p.ask('spin', ch(('t/tiny', 'u/zero', 'u/purged')))): fact('C3 LT2 a client goes forward', not r['back'], p.name, r)

def local_story(s):
    "A tenant's own process: its writes, a purge, a drop, and then a revocation or the tenant's deletion."
    a, b, c = (f'MARK{nid()}X{random.getrandbits(64):x}' for _ in range(3)); s.replace({'a': a, 'b': b}); made = s.token('write'); other = s.name + '2'; s.ok('POST', s.T + '2/replace', csv({'c': c})); p = Probe(s.tenant, made['token'])
    try:
        s.until('LT4 keepLocal completes', 200, lambda: p.ask('keep', s.tenant, 20) == {}); s.until('LT6 the folder follows', 100, lambda: p.holds(a) and p.holds(c))
        for i in range(12):
            w = p.ask('put', s.name, 'own', i); r = p.get(s.name, 'own')
            if 'version' in w and 'rows' in r: s.holds('C3 C5 LT2 a client reads its own writes', r['version'] >= w['version'] and r['rows'][0]['v'] == str(i), w, r)
            elif 'version' not in w: s.holds('C6 an open write is not called refused', w['error']['kind'] == 'OutcomeUnknownException', w); break
        r = p.get(s.name + 'none', 'a'); s.holds('LT4 R7 a missing table', code(r) in ('table_not_found', 'unavailable', 'no_reply', 'too_many_requests'), r)
        if rnd() < .5:
            p.kill(); damaged = ch(p.holds(b) or [None])
            if damaged: raw = open(damaged, 'rb').read(); open(damaged, 'wb').write(raw.replace(b.encode(), b'BAD!' + b[4:].encode()))
            p = Probe(s.tenant, made['token']); s.until('LT10 a damaged file is fetched again', 200, lambda: s.holds('LT10 a damaged file is fetched again', 'BAD!' not in str(r := p.get(s.name, 'b')), r) or p.ask('keep', s.tenant, 5) == {} and b in str(r) and p.holds(a))
        def gone(id, marker, t, key):
            t0 = now(); s.until(id, 150, lambda: not p.holds(marker) and marker not in str(p.get(t, key))); rec('erased', id=id, t0=t0, t1=now())
        s.ok('DELETE', '/rows/a'); away = rnd() < .4
        if away: p.kill()
        s.ok('POST', '/purge')
        if away: p = Probe(s.tenant, made['token']); p.ask('keep', s.tenant, 20)
        gone('LT7 purged rows leave', a, s.name, 'a'); s.ok('DELETE', s.T + '2', h={'Almanac-Confirm': 't2'}); gone('LT7 dropped rows leave', c, other, 'c'); s.until('LT6 the folder follows', 100, lambda: p.holds(b))
        s.ok('DELETE', f'{s.home}/tokens/{made["id"]}', key=None) if rnd() < .6 else s.ok('DELETE', s.home, h={'Almanac-Confirm': s.tenant}); gone('LT7 a revoked token loses its rows', b, s.name, 'b')
    finally: p.kill()

def brief_token(s):
    s.replace({'a': 1}); p = Probe(s.tenant, s.token('read', expires_in=30)['token']); end = now() + 30
    try:
        p.ask('keep', s.tenant, 15); time.sleep(max(0, end - now())); r = p.get(s.name, 'a'); s.holds('LT8 no local answer past the token', not r.get('local'), r)
    finally: p.kill()

def plan():
    sh(os.environ['JAVA_HOME'] + '/bin/javac', '-J-XX:TieredStopAtLevel=1', '-proc:none', '-d', W.C.dir + '/classes', '-cp', classpath(), os.path.dirname(os.path.abspath(__file__)) + '/Probe.java')
    return [('java', [(0, stories.quietly, keep_running), (2, spin), (5, lambda: stories.tell(ch((local_story,) * 3 + (brief_token,))))] + [(.1, read, m) for m in (0, 0, 0, 1)])]
