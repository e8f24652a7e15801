"""What all clients share: the record, retries and the Redis protocol."""
import itertools, multiprocessing as mp, pickle, random, socket, threading, time, traceback
from shape import TABLES
now, rnd, ch = time.time, random.random, random.choice
LATEST = {t: mp.Value('q', 0) for t in TABLES}
STOP, IDS, SURGE, CLIENT_CUT = mp.Value('d', 0), mp.Value('q', 0), mp.Value('d', 0), mp.Value('d', 0)

class W:
    "This process's cluster, and its file of the record."
    C = out = None
    lock, shun = threading.Lock(), {}

def begin_process(name):
    random.seed(); W.C.loc = threading.local(); W.lock = threading.Lock(); W.out = open(f'{W.C.dir}/{name}.pk', 'wb')
def nid():
    with IDS.get_lock(): IDS.value += 1; return IDS.value
def rec(what, /, **e):
    b = pickle.dumps((what, e))
    with W.lock: W.out.write(b); W.out.flush()
def T(t): return '/v1/tenants/%s/tables/%s' % tuple(t.split('/'))
def pick(): ns = list(W.C.nodes); return ch([n for n in ns if W.shun.get(n, 0) < now()] or ns)
def isopen(st): return st in (0, 408, 429) or st >= 500 and st != 507
def late(): return STOP.value and now() > STOP.value + 100
def saw(t, v):
    if v and t in LATEST:
        with LATEST[t].get_lock(): LATEST[t].value = max(LATEST[t].value, v)

def begin(t, kind, **k):
    op = dict(id=f'o{nid()}', t=t, kind=kind, t0=now(), **k); rec('op', **op); return dict(id=op['id'], t=t)
def attempt(op, m, p, b=None, h=None, t=3, key='', step='main'):
    n = pick(); t0 = now(); h = {'Almanac-Actor': op['id'], **(h or {})}
    if rnd() < .15: h['Almanac-Timeout-Ms'] = str(ch((1, 5, 50, 1000)))
    st, d, _ = W.C.r(n, m, p, b, key=None if key is None else op['id'] + key, h=h, t=t)
    if st in (0, 503) and t > 1 and 'Almanac-Timeout-Ms' not in h: W.shun[n] = now() + 3
    rec('try', id=op['id'], step=step, n=n, t0=t0, t1=now(), st=st, d=d)
    if st == 200 and step in ('main', 'watch'): saw(op['t'], (d.get('result') or d).get('version'))
    return st, d
def insist(op, *a, hasty=0, **k):
    "Retries until there is an outcome. A hasty client hangs up on its first attempt."
    for i in itertools.count():
        st, d = attempt(op, *a, **(k | {'t': random.uniform(.002, hasty)} if hasty and not i else k))
        if not isopen(st) or late(): return st, d
        time.sleep(min(.03 * i, .3))

def loop(pause, f, *a):
    while not STOP.value:
        try: f(*a)
        except Exception: rec('crash', t=now(), text=traceback.format_exc()); time.sleep(1)
        end = now() + pause * random.uniform(.5, 1.5)
        while now() < end and not STOP.value: time.sleep(min(.5, max(0, end - now())))
def together(jobs):
    ts = [threading.Thread(target=j[0], args=j[1:]) for j in jobs]; [x.start() for x in ts]; [x.join() for x in ts]

class Fault(str): "An error over RESP."
def command(a):
    a = [x if isinstance(x, bytes) else str(x).encode() for x in a]
    return b'*%d\r\n' % len(a) + b''.join(b'$%d\r\n%s\r\n' % (len(x), x) for x in a)
def varint(n):
    b = bytearray()
    while n > 127: b.append(n & 127 | 128); n >>= 7
    return bytes(b) + bytes([n])
def text(s): return varint(len(s)) + s.encode()
class Reader:
    def __init__(s, b): s.b, s.i = b, 0
    def more(s): return s.i < len(s.b)
    def take(s, n): s.i += n; assert s.i <= len(s.b); return s.b[s.i - n:s.i]
    def number(s):
        n = shift = 0
        while True:
            x = s.b[s.i]; s.i += 1; n |= (x & 127) << shift; shift += 7
            if x < 128: return n
    def text(s): return s.take(s.number()).decode(errors='replace')
    def texts(s): return list(iter(lambda: s.text() if s.more() else None, None))

class Resp:
    def __init__(s, n, tok=None, wait=20):
        s.s = socket.create_connection((W.C.ip[n], W.C.nodes[n]['resp_port']), 3); s.s.settimeout(wait); s.f = s.s.makefile('rb')
        s.send(['AUTH', tok or W.C.tok]); s.auth = s.read()
    def send(s, *cmds): s.s.sendall(b''.join(map(command, cmds)))
    def read(s):
        x = s.f.readline()
        if not x.endswith(b'\r\n'): raise OSError('closed')
        k, v = x[:1], x[1:-2].decode()
        if k in b'+-': return Fault(v) if k == b'-' else v
        if k == b':': return int(v)
        if int(v) < 0: return None
        if k == b'*': return [s.read() for _ in range(int(v))]
        x = s.f.read(int(v) + 2)
        if len(x) < int(v) + 2: raise OSError('closed')
        return x[:-2]
def plain(x): return x.decode(errors='replace') if isinstance(x, bytes) else [plain(y) for y in x] if isinstance(x, list) else x
def resp(n, cmds):
    cs = W.C.loc.__dict__.setdefault('r', {}); c = cs.pop(n, None)
    try:
        if not c and (c := Resp(n)).auth != 'OK': return [c.auth] * len(cmds)
        c.send(*cmds); got = [c.read() for _ in cmds]; cs[n] = c; return got
    except OSError as e: return [Fault('NOREPLY ' + repr(e))] * len(cmds)
