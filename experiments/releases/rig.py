"""A cluster on loopback, driven by a release's own command line and by HTTP, and a plain model of a table."""
import csv, http.client, io, json, os, random, signal, subprocess, threading, time, urllib.parse, uuid

BEGAN = time.time()
findings = []
counts = {}


def log(*words): print('%6.1f' % (time.time() - BEGAN), *words, flush=True)
def count(name, n=1): counts[name] = counts.get(name, 0) + n
def wrong(*words):
    findings.append(words)
    if len(findings) <= 20: log('WRONG', *(str(w)[:500] for w in words))


def cli(almanac, *args, check=True):
    done = subprocess.run([almanac, *map(str, args)], capture_output=True, text=True, stdin=subprocess.DEVNULL)
    if check and done.returncode: raise RuntimeError(f'{args}: {done.returncode} {done.stdout[-1500:]} {done.stderr[-1500:]}')
    return done.stdout + done.stderr


def start(almanac, folder, port):
    """Three nodes with all roles."""
    cli(almanac, 'cluster', 'init', '--dir', folder, '--port', port, *['127.0.0.1=pointer,store,commit,build,serve'] * 3)
    cluster = Cluster(folder)
    for node in cluster.nodes: cli(almanac, 'cluster', 'format', '--cluster', folder + '/cluster.json', '--id', node['id'])
    cli(almanac, 'up', '--dir', folder)
    return cluster


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        self.nodes = json.load(open(folder + '/cluster.json'))['nodes']
        self.token = open(folder + '/admin.token').read().split()[0]

    def pid(self, node): return int(open(os.path.join(self.folder, node['dir'], 'pid')).read())

    def kill(self):
        pids = [self.pid(node) for node in self.nodes]
        for pid in pids: os.kill(pid, signal.SIGKILL)
        time.sleep(2)

    def call(self, method, path, body=None, key=None, token=None, node=None):
        """Retries an open outcome under one key, as the manual says."""
        headers = {'Authorization': 'Bearer ' + (token or self.token)}
        if key: headers['Idempotency-Key'] = key
        if method == 'DELETE': headers['Almanac-Confirm'] = path.rsplit('/', 1)[1]
        data = json.dumps(body) if isinstance(body, dict) else body
        for _ in range(1500):
            address = (node or random.choice(self.nodes))['url'].split('//')[1]
            link = http.client.HTTPConnection(address, timeout=120)
            try:
                link.request(method, path, data, headers)
                reply = link.getresponse(); text = reply.read()
                if reply.status == 500: wrong('500', method, path, text)
                if reply.status < 500 and reply.status not in (408, 429):
                    return reply.status, json.loads(text) if 'json' in reply.headers.get('content-type', '') else text
                last = text; count(f'retried {reply.status}')
            except (OSError, http.client.HTTPException) as e: last = e
            finally: link.close()
            time.sleep(.2)
        raise RuntimeError(f'{method} {path} has no outcome: {last}')

    def ok(self, method, path, body=None, **more):
        status, reply = self.call(method, path, body, **more)
        if status != 200: raise RuntimeError(f'{method} {path}: {status} {reply}')
        return reply


class Table:
    """No file agrees with an edit or drops a patched row, so every edit must stay."""

    def __init__(self, cluster, name, size, pad=0, odd=''):
        self.cluster, self.name, self.size, self.pad, self.odd = cluster, name, size, pad, odd
        self.path = '/v1/tenants/acme/tables/' + name
        self.dice = random.Random(name)
        self.columns = ['id', 'a', 'b']
        self.file, self.edits, self.standing, self.states, self.sent = {}, {}, {}, {}, []
        self.version = self.serial = 0

    def key(self, i): return f'k{self.odd}{i}'
    def whole(self, tag): return {self.key(i): (f'{tag}{self.odd}{i}', (f'{i * 2654435761 % 2**32:x}' * self.pad)[:self.pad]) for i in range(self.size)}
    def nightly(self, tag): return self.file | {self.key(i): (tag, 'n') for i in range(0, self.size, 97)} | {'new' + tag: (tag, '')}

    def csv(self, rows):
        out = io.StringIO(); writer = csv.writer(out, lineterminator='\n')
        writer.writerow(self.columns); writer.writerows((k, *v) for k, v in rows.items())
        return out.getvalue().encode()

    def write(self, method, path, body=None):
        key = uuid.uuid4().hex
        reply = self.cluster.ok(method, self.path + path, body, key=key)
        if not isinstance(body, bytes) or len(body) < 1 << 20: self.sent.append((method, path, body, key, reply))
        count('writes')
        return reply

    def saved(self, reply):
        if reply['version'] <= self.version: wrong(self.name, 'version', reply, 'after', self.version)
        self.version = reply['version']
        self.states[self.version] = (self.file, dict(self.edits), list(self.columns))
        return reply

    def took(self, rows, reply):
        self.previous, self.file, self.upload = self.file, rows | self.standing, reply['upload']
        return self.saved(reply)

    def replace(self, rows, overwrites=False):
        reply = self.write('POST', '/replace', self.csv(rows))
        if overwrites: self.edits.pop(self.key(0), None)  # In 0.1.0, a file won in the rows that it changed.
        return self.took(rows, reply)

    def merge(self, stands):
        self.serial += 1
        rows = {f'm{self.serial}': ('merged', 'x'), self.key(60 + self.serial % 30): (f'merged{self.serial}', 'y')}
        reply = self.write('POST', '/merge', self.csv(rows))
        self.file = self.file | rows
        if stands: self.standing = self.standing | rows
        self.saved(reply)

    def edit(self):
        self.serial += 1
        n, value, (_, a, b) = self.dice.randrange(20), f'edit{self.odd}{self.serial}', self.columns
        key, edit, row = self.dice.choice([
            (f'e{self.serial}', {'op': 'put', 'row': {a: value, b: 'b'}}, (value, 'b')),
            (self.key(n), {'op': 'put', 'row': {a: value, b: 'b'}}, (value, 'b')),
            (self.key(n), {'op': 'delete'}, None),
            (self.key(20 + n), {'op': 'patch', 'row': {a: value}}, (value, None))])
        reply = self.write('POST', '/edits', {'edits': [edit | {'key': key}]})
        self.edits[key] = row
        self.saved(reply)

    def rows(self, state):
        file, edits, _ = state
        rows = dict(file)
        for key, row in edits.items():
            if row is None: rows.pop(key, None)
            else: rows[key] = (row[0], rows[key][1] if row[1] is None else row[1])
        return rows

    def same(self, what, got, want):
        count('rows compared', len(want))
        if got != want:
            keys = [k for k in got.keys() | want.keys() if got.get(k) != want.get(k)]
            wrong(self.name, what, len(keys), [(k, got.get(k), want.get(k)) for k in keys[:3]])

    def check_export(self, what, state, path):
        lines = list(csv.reader(io.StringIO(self.cluster.ok('GET', self.path + path).decode(), newline='')))
        if lines[0] != state[2] or len(lines) - 1 != len({l[0] for l in lines[1:]}): wrong(self.name, what, 'header or repeats', lines[0])
        self.same(what, {l[0]: tuple(l[1:]) for l in lines[1:]}, self.rows(state))

    def check_lookups(self, what, keys, want, node=None):
        for at in range(0, len(keys), 5000):
            batch = keys[at:at + 5000]
            reply = self.cluster.ok('POST', self.path + '/lookup', {'keys': batch, 'min_version': self.version}, node=node)
            self.same(what, {k: tuple(r[c] for c in self.columns[1:]) for k, r in zip(batch, reply['rows']) if r}, {k: want[k] for k in batch if k in want})

    def check(self, what):
        """Every row, from the store and from every serving node, and every held edit."""
        state = self.states[self.version]
        want = self.rows(state)
        self.check_export(what + ' export', state, '/export')
        for node in self.cluster.nodes:
            if 'serve' in node['roles']: self.check_lookups(what + ' ' + node['id'], list(want.keys() | self.edits.keys()), want, node)
        held = {e['key']: e['row'] and tuple(e['row'][c] for c in self.columns[1:]) for e in self.listing('/edits', 'edits')}
        self.same(what + ' edits', held, {k: want.get(k) for k in self.edits})

    def check_some(self, what):
        want = self.rows(self.states[self.version])
        keys = list({*self.dice.sample(list(want), 4000), *self.edits, *self.standing})
        for node in self.cluster.nodes: self.check_lookups(what + ' ' + node['id'], keys, want, node)

    def listing(self, path, field):
        items, cursor = [], None
        while True:
            page = self.cluster.ok('GET', self.path + path + ('?cursor=' + urllib.parse.quote(cursor) if cursor else ''))
            items += page[field] if field else next(v for v in page.values() if isinstance(v, list))
            cursor = page.get('next_cursor')
            if not cursor: return items

    def check_past(self, what, most):
        """The history lists every commit, and its versions read as they were."""
        versions = sorted(self.states)
        listed = [c['version'] for c in self.listing('/history', None)]
        if set(versions) - set(listed): wrong(self.name, what, 'the history lacks', sorted(set(versions) - set(listed)))
        for version in self.dice.sample(versions, min(most, len(versions))):
            self.check_export(f'{what} version {version}', self.states[version], f'/export?version={version}'); count('versions read')

    def check_retries(self):
        for method, path, body, key, reply in self.sent:
            status, again = self.cluster.call(method, self.path + path, body, key=key); count('retries')
            if status != 200 or any(again.get(k) != v for k, v in reply.items()): wrong(self.name, 'retry', path, reply, again)
