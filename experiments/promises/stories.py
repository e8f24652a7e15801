"""Short stories, each on a tenant of its own, whose outcomes follow from the manual. Every request goes to a random node, and is retried through the faults."""
import gzip, hashlib, base64, json
from faults import LEASE
from net import code
from wire import *

class Over(Exception): "The run is ending, or the story has gone wrong already."
def fact(id, ok, *why): rec('fact', id=id, ok=bool(ok), t=now(), why=why); return ok
def csv(rows, head='k,v'): return (head + '\n' + ''.join(f'{k},{v}\n' for k, v in dict(rows).items())).encode()

class Story:
    def __init__(s, table='t'):
        s.tenant = f'story{nid()}'; s.home = '/v1/tenants/' + s.tenant; s.T = s.home + '/tables/' + table; s.name = f'{s.tenant}/{table}'; s.v = 0; s.told = []; s.ok('PUT', s.home)
    def do(s, m, p, b=None, key='', tok=None, h=None):
        p = p if p.startswith('/v1') else s.T + p; reads = m == 'GET' or p.endswith('lookup'); key = None if reads or key is None else key or f's{nid()}'; s.tries = 0
        while not late():
            n = pick(); hasty = not s.tries and not reads and key and rnd() < .15; s.tries += 1
            st, d, s.headers = W.C.r(n, m, p, b, key=key, tok=tok, h=h, t=random.uniform(.002, .05) if hasty else 8)
            if st == 500: fact('W20 no 500', False, m, p, d)
            if not isopen(st):
                if p.startswith(s.T) and not reads: s.v = max(s.v, d.get('version') or 0)
                s.told.append((n, m, p.removeprefix(s.T), s.tries, st, str(d)[:250])); return st, d
            if not hasty: W.shun[n] = now() + 3; time.sleep(.2)
        raise Over
    def holds(s, id, ok, *why):
        if not fact(id, ok, *(() if ok else (s.name, *why, s.told[::-1][:8]))): raise Over
    def ok(s, m, p, b=None, id='W20 a sound request is taken', **k): st, d = s.do(m, p, b, **k); s.holds(id, st == 200); return d
    def refused(s, id, want, m, p, b=None, **k): st, d = s.do(m, p, b, **k); s.holds(id, code(d) in (want if isinstance(want, tuple) else (want,)), 'expected', want); return d['error']
    def replace(s, rows, q='', head='k,v', **k): return s.ok('POST', '/replace?' + q, csv(rows, head), **k)
    def merge(s, rows, q='', head='k,v', **k): return s.ok('POST', '/merge?' + q, csv(rows, head), **k)
    def patch(s, k, **cells): return s.ok('PATCH', '/rows/' + k, cells)
    def rows(s, keys): return s.ok('POST', '/lookup', {'keys': list(keys), 'min_version': s.v}, id='R3 R7 a table is found at its version')['rows']
    def shows(s, id, column='v', **want): got = [r and r.get(column) for r in s.rows(want)]; s.holds(id, got == list(want.values()), 'expected', want)
    def counts(s, id, d, **want): s.holds(id, all(d.get(k, 0) == v for k, v in want.items()), 'expected', want, d)
    def unwritten(s, id): s.holds(id, s.ok('GET', '')['version'] == s.v, 'expected version', s.v)
    def token(s, access, tok=None, **more): return s.ok('POST', s.home + '/tokens', {'access': access, **more}, tok=tok)
    def until(s, id, secs, test):
        end = now() + secs
        while not (done := test()) and now() < end:
            if STOP.value: raise Over
            time.sleep(1)
        s.holds(id, done, 'not within', secs)
MANY = {f'r{i}': i for i in range(200)}

def a_week_of_prices(s):
    s.replace({'p': 12, 'q': 1}); s.patch('p', v='9.99')
    for id, price, shown, counts in (('U7 B3', 12, '9.99', dict(kept_edits=1, clashes=0)), ('U7 U11', 12.5, '9.99', dict(clashes=1)), ('U11', 12.5, '9.99', dict(clashes=1)), ('U11', 9.99, '9.99', dict(clashes=0)), ('U9 U42', 10.5, '10.5', dict(settled_edits=1))):
        s.counts(id + ' a week of prices', s.replace({'p': price, 'q': 1}), **counts); s.shows(id + ' a week of prices', p=shown)
    s.patch('p', v='1'); s.refused('U8 on_clash', 'conflict', 'POST', '/replace?on_clash=refuse', csv({'p': 2, 'q': 1})); s.replace({'p': 2, 'q': 1}, 'on_clash=file'); s.shows('U8 on_clash', p='2')
    base = s.v; s.patch('p', v='3'); s.refused('U4 a declared base', 'conflict', 'POST', f'/replace?base={base}', csv({'p': 4, 'q': 1})); s.replace({'p': 4, 'q': 1}, f'base={s.v}'); s.shows('U15 a declared base', p='4')
    s.ok('DELETE', '/rows/q')
    for rows in {'p': 4, 'q': 2}, {'p': 4, 'q': 3}, {'p': 4}, {'p': 4, 'q': 5}: s.replace(rows); s.shows('U13 W10 a deletion stands', q=None)
    s.patch('p', v='7'); s.counts('U12 a dropped row stays', s.replace({'q': 5}), clashes=2); s.shows('U12 a dropped row stays', p='7')
    s.holds('U14 held edits', {e['key'] for e in s.ok('GET', '/edits')['edits']} == {'p', 'q'}); s.ok('POST', '/edits', {'edits': [{'op': 'clear', 'key': k} for k in 'pq']}); s.shows('U14 held edits', p=None, q='5')

def senders(s):
    job, job2, other = (s.token('write', name=n)['token'] for n in ('job', 'job', 'other')); s.replace({'p': 1}, tok=job); s.patch('p', v='2'); s.replace({'p': 2}, tok=other)
    s.counts('SE1 U10 a stranger settles nothing', s.replace({'p': 3}, tok=job), clashes=1, settled_edits=0); s.shows('SE1 U10 a stranger settles nothing', p='2')
    s.replace({'p': 2}, tok=job); s.replace({'p': 5}, tok=job2); s.shows('SE2 one name is one sender', p='5')

def merges_and_hours(s):
    s.replace({'a': 1, 'b': 1, 'c': 1}); s.merge({'a': '2,', 'b': ',1'}, 'delete_column=d', 'k,v,d'); d = s.replace({'a': 1, 'b': 1, 'c': 5})
    s.counts('MS1 MS4 merges stand', d, kept_merged_rows=2); s.shows('MS1 MS4 merges stand', a='2', b=None, c='5')
    s.holds('MS4 U20 kept rows are listed', {(e['kind'], e['key']) for e in s.ok('GET', f'/uploads/{d["upload"]}/edits')['edits']} == {('kept_merged', 'a'), ('kept_merged', 'b')})
    s.ok('POST', '/purge'); s.replace({'a': 1, 'b': 1, 'c': 6}); s.shows('MS8 merges outlast a purge', a='2', b=None)
    s.replace({'a': 2, 'b': 1, 'c': 6}, ch(('overwrite_merges=true', 'overwrite_edits=true', f'base={s.v}'))); s.replace({'a': 1, 'b': 3, 'c': 6}); s.shows('MS3 only contradicted merges end', a='2', b='3')
    s.ok('PATCH', '', {'merge_hours': 6 / 3600}); t0 = now(); s.merge({'c': 9}); s.replace({'a': 2, 'c': 6})
    if now() - t0 < 6: s.shows('MS1 MS2 merges stand for their hours', c='9')
    s.until('MS2 the next replace has the last word', 150, lambda: s.replace({'a': 2, 'c': 6}) and s.rows('c')[0]['v'] == '6'); s.holds('MS1 MS2 merges stand for their hours', now() - t0 >= 6)
    s.ok('PATCH', '', {'merge_hours': 12}); s.replace({'a': 2, 'c': 7}); s.shows('MS2 raising the hours revives none', c='7')
    s.merge({'c': 8}); s.ok('DELETE', '', h={'Almanac-Confirm': 't'}); s.replace({'c': 1}); s.replace({'c': 2}); s.shows('MS8 a drop ends all merges', c='2')

def confirmations(s):
    v = s.replace(MANY)['version']; key = f'c{nid()}'; reader = s.token('read')['token']
    for h in {}, {'Almanac-Confirm': 'other'}, {'Almanac-Confirm': s.name}: s.refused('CF1 a drop takes a confirmation', 'confirmation_required', 'DELETE', '', key=key, h=h)
    s.refused('CF1 S1 rights come first', 'forbidden', 'DELETE', '', tok=reader); s.refused('CF1 a drop takes a confirmation', 'confirmation_required', 'DELETE', s.home); s.unwritten('CF1 W7 nothing was dropped')
    d = s.ok('DELETE', '', key=key, h={'Almanac-Confirm': 't'}, id='CF2 the key stays free'); s.refused('R7 a dropped table', 'table_not_found', 'GET', '')
    s.ok('POST', '/restore', {'version': v}); s.shows('U39 a dropped table is restored', r7='7'); s.holds('W3 versions go on', s.v == d['version'] + 1)
    s.holds('W4 a retried drop drops nothing', s.ok('DELETE', '', key=key, h={'Almanac-Confirm': 't'}) == d); s.unwritten('W4 a retried drop drops nothing')
    old = s.ok('GET', s.home + '/id')['tenant_id']; last = s.v; d = s.ok('DELETE', s.home, h={'Almanac-Confirm': s.tenant}); s.holds('TK1 unconfirmed_nodes', isinstance(d['unconfirmed_nodes'], list))
    s.refused('O26 a deleted tenant', 'unauthorized', 'PUT', '/rows/x', {'v': '1'}, tok=reader) if not d['unconfirmed_nodes'] else 0
    s.ok('PUT', s.home + '?reuse_name=true'); s.refused('W21 tenant_changed', 'tenant_changed', 'POST', '/replace', csv(MANY), h={'Almanac-Tenant-Id': old})
    s.holds('W3 O26 a tenant starts empty, at later versions', s.replace({'n': 1})['version'] > last); s.shows('O26 a deleted tenant', r7=None, n='1')

def reviews(s):
    s.replace(MANY); s.ok('PATCH', '', {'max_changed_percent': 10}); job = s.token('edit')['token']; large = MANY | {f'r{i}': 'new' for i in range(21)}
    s.counts('RV7 too_many_changed', s.refused('RV7 too_many_changed', 'too_many_changed', 'POST', '/replace', csv(large)), changed=21)
    s.refused('RV8 T2 an edit token cannot pass it', 'forbidden', 'POST', '/replace?allow_large_change=true', csv(large), tok=job); s.refused('RV6 not for a merge', 'invalid_request', 'POST', '/merge?review=true', csv(large))
    key = f'r{nid()}'; d = s.ok('POST', '/replace?review=true', csv(large), tok=job, key=key); U = '/uploads/' + d['upload']; s.counts('RV1 a review has the counts', d, state='in_review', changed=21); s.shows('RV1 nothing is live', r0='0')
    s.refused('RV8 T2 an edit token cannot pass it', 'forbidden', 'POST', U + '/approve', tok=job); s.patch('r0', v='edit'); s.merge({'r1': 'merge'}); time.sleep(ch((0, 10)))
    s.holds('RV5 a retry gets in_review', s.ok('POST', '/replace?review=true', csv(large), tok=job, key=key).get('state') == 'in_review'); end = ch(('approve', 'approve', 'abort', 'purge', 'replace'))
    if end == 'approve':
        v = s.ok('POST', U + '/approve')['version']; s.shows('RV3 RV4 an approval keeps edits and merges', r0='edit', r1='merge', r2='new')
        s.holds('RV5 then the outcome', s.ok('POST', '/replace?review=true', csv(large), tok=job, key=key)['version'] == v); s.refused('U29 a committed upload', 'upload_closed', 'DELETE', U)
    else:
        {'abort': lambda: s.ok('DELETE', U), 'purge': lambda: s.ok('POST', '/purge'), 'replace': lambda: s.replace(MANY | {f'r{i}': 'x' for i in range(100, 119)})}[end]()
        s.holds('RV4 U29 an ended review never commits', s.do('POST', U + '/approve')[0] in (404, 409)); s.shows('RV4 U29 an ended review never commits', r2='2')

def columns(s):
    s.replace({'x': '1,o', 'y': '2,p'}, head='k,v,w'); s.patch('x', w='edit'); s.ok('PATCH', '', {'rules': {'w': {'max_length': 5}}}); s.refused('CO4 the key stays', 'invalid_request', 'POST', '/columns', {'remove': ['k']})
    s.ok('POST', '/columns', {'rename': {'w': 'z'}}); s.shows('CO1 edits follow', 'z', x='edit', y='p'); s.refused('CO1 X7 X6 rules follow', 'rule_violation', 'PATCH', '/rows/y', {'z': 'too long'})
    before = s.v; d = s.ok('POST', '/columns', {'remove': ['z']}); s.shows('CO1 a column goes', 'z', x=None); way = ch(('undo', 'restore', 'add'))
    if way == 'add':
        s.ok('POST', '/columns', {'add': ['z']}); s.shows('CO5 I7 an old name is a new column', 'z', x='', y=''); s.patch('y', z='too long'); s.replace({'x': '1,n', 'y': '2,n'}, head='k,v,z'); s.shows('CO5 I7 an old name is a new column', 'z', x='n', y='too long')
    else:
        s.ok('POST', f'/uploads/{d["upload"]}/undo') if way == 'undo' else s.ok('POST', '/restore', {'version': before}); s.shows('CO3 a column comes back', 'z', x='edit', y='p'); s.refused('CO3 with its rule', 'rule_violation', 'PATCH', '/rows/y', {'z': 'too long'})
        s.refused('U18 other columns', 'schema_mismatch', 'POST', '/replace', csv({'x': 1})); s.refused('U16 an edited column stays', 'conflict', 'POST', '/replace?allow_schema_change=true', csv({'x': 1}))
        s.replace({'x': '1,n', 'y': '2,n'}, 'rename=z:u', 'k,v,u'); s.shows('U17 rename keeps edits', 'u', x='edit', y='n')

def guards(s):
    s.replace(MANY); whole = csv(MANY); s.ok('PATCH', '', {'max_removed_percent': 10, 'rules': {'v': {'type': 'integer', 'min': 0, 'required': True}}})
    for id, want, q, b in random.sample((('U21', 'too_few_rows', '', whole[:-3][:whole.rindex(b'r198') + 6]), ('X8', 'too_many_removed', '', csv(list(MANY.items())[:170])), ('U22', 'row_count_mismatch', 'expect_rows=7', whole), ('U22', 'empty_upload', '', b'k,v\n'),
            ('U23', 'duplicate_key', '', whole + b'r1,9\n'), ('F9 U1', 'invalid_csv', '', whole + b'a,1,2\n'), ('F3 U1', ('invalid_csv', 'invalid_request'), '', gzip.compress(whole)[:-12]), ('X2 X4', 'rule_violation', '', whole + b'a,\n'), ('X3 X4', 'rule_violation', '', whole + b'a,1.5\n'),
            ('W15', 'unknown_option', 'allow_shrnk=true', whole), ('U45', 'source_changed', 'if_source=x', whole), ('U31', 'file_unknown', 'same_as=' + '0' * 64, b''), ('F11', 'invalid_file', 'format=jsonl', b'{"k":"a","v":1}\n{"k":')), 6):
        s.refused(id + ' guards', want, 'POST', '/replace?' + q, b)
    key = f'g{nid()}'; digest = lambda b: {'Content-Digest': 'sha-256=:' + base64.b64encode(hashlib.sha256(b).digest()).decode() + ':'}; new = csv(MANY | {'r5': 55})
    s.refused('W16 digests', 'digest_mismatch', 'POST', '/replace', whole, key=key, h=digest(new)); s.counts('U24 a dry run', s.ok('POST', '/replace?dry_run=true', new), changed=1, added=0); s.unwritten('W7 U24 refused means unwritten')
    first = s.ok('POST', '/replace', new, key=key, h=digest(new), id='W24 sent again under its key'); s.refused('W5 a used key', 'idempotency_key_reused', 'POST', '/replace', whole, key=key)
    again = s.ok('POST', '/replace', new); s.counts('V3 a repeat', again, repeat=True, first=first['upload']); s.refused('V4 undoing a repeat', 'conflict', 'POST', f'/uploads/{again["upload"]}/undo'); s.ok('POST', f'/uploads/{first["upload"]}/undo'); s.shows('V4 undoing a repeat', r5='5')
    U = '/uploads/' + s.ok('POST', '/uploads')['upload']; s.ok('PUT', U + '/parts/2', whole); s.refused('U27 a missing part', 'missing_part', 'POST', U + '/commit', {'parts': 2}); s.refused('O24 a purge and an open replace', 'conflict', 'POST', '/purge'); s.ok('DELETE', U)
    base = s.v; s.patch('r1', v='11'); s.refused('W22 unchanged_since', 'row_changed', 'POST', '/edits', {'edits': [{'op': 'delete', 'key': 'r2'}, {'op': 'delete', 'key': 'r1', 'unchanged_since': base}]})
    s.refused('U37 as_edits conflicts', 'conflict', 'POST', f'/replace?as_edits=true&base={base}', csv(MANY | {'r1': 12})); s.replace(MANY | {'r3': 33}, f'as_edits=true&base={base}'); s.replace(MANY); s.shows('U36 W11 as_edits', r1='11', r2='2', r3='33')

def many_edits(s):
    s.replace(MANY); one = lambda op, k, table='t', **more: dict(tenant=s.tenant, table=table, idempotency_key=f'm{nid()}', op=op, key=k, **more); tok = s.token('edit', tables=['t', 'none'])['token']
    es = [one('put', 'n', row={'v': '1'}), one('patch', 'absent', row={'v': '1'}), one('put', 'r1', row={'v': '1'}, if_absent=True), one('put', 'n', row={'w': '1'}), one('delete', 'n', 'none'), one('delete', 'n', 'hidden'), one('patch', 'n', row={'v': '2'})]
    s.refused('ME1 no header', 'invalid_request', 'POST', '/v1/edits', {'edits': es[:1]}) if rnd() < .3 else 0
    while (rs := s.ok('POST', '/v1/edits', {'edits': es}, key=None, tok=tok)['results']) and any(isopen(r['error']['status']) for r in rs if 'error' in r): time.sleep(.3)
    s.holds('ME1 ME4 T5 each fails alone', [code(r) for r in rs] == ['', 'row_not_found', 'row_changed', 'unknown_column', 'table_not_found', 'forbidden', ''], rs); s.v = rs[-1]['version']; s.shows('ME3 saved in their order', n='2')
    s.holds('ME2 one outcome by both routes', s.ok('PUT', '/rows/n', {'v': '1'}, key=es[0]['idempotency_key'], tok=tok) == rs[0]); s.ok('PUT', '/rows/absent', {'v': '0'})
    s.refused('ME2 W4 one outcome by both routes', 'row_not_found', 'PATCH', '/rows/absent', {'v': '1'}, key=es[1]['idempotency_key'], tok=tok); s.shows('ME2 one outcome by both routes', n='2', absent='0')

def rights(s):
    s.replace(MANY); manager = s.token('manage'); read, edit = (s.token(a, manager['token'], name=a) for a in ('read', 'edit')); R, D = read['token'], edit['token']
    for id, tok, m, p, b in random.sample((('S2', R, 'PUT', '/rows/a', {'v': '1'}), ('S2', R, 'GET', '/v1/status', None), ('S1 S2', R, 'GET', T('t/tiny') + '/rows/k1', None), ('S1', D, 'GET', T('t/none'), None), ('T1', D, 'POST', '/purge', None), ('T1', D, 'POST', '/restore', {'version': 1}),
            ('T2', D, 'POST', '/columns', {'add': ['x']}), ('T2', D, 'POST', '/replace?overwrite_edits=true', csv(MANY)), ('T3', manager['token'], 'POST', s.home + '/tokens', {'access': 'manage'}), ('H7', manager['token'], 'PATCH', '', {'shards': 2})), 5):
        s.refused(id + ' rights', 'forbidden', m, p, b, tok=tok)
    s.ok('PATCH', '/rows/r1', {'v': 'x'}, tok=D, h={'Almanac-Actor': 'ann'}); c = s.ok('GET', '/changes?key=r1')['changes'][-1]; s.holds('T8 T9 T10 authors', (c['token_name'], c['actor']) == ('edit', 'ann'))
    U = '/uploads/' + s.ok('POST', '/uploads', tok=D)['upload']; s.ok('PUT', U + '/parts/1', csv(MANY | {'r2': 'leak'}), tok=D); keep = rnd() < .3
    d = s.ok('DELETE', f'{s.home}/tokens/{manager["id"]}' + '?keep_issued=true' * keep, key=None)
    if keep: s.ok('PATCH', '/rows/r1', {'v': 'y'}, tok=D, id='TK4 keep_issued')
    else: s.refused('TK4 S4 issued tokens end too', 'unauthorized', 'PATCH', '/rows/r1', {'v': 'y'}, tok=D); s.holds('S4 its upload is refused', s.do('POST', U + '/commit', {'parts': 1})[0] != 200); s.unwritten('S4 its upload is refused')
    t0 = now(); brief = s.token('edit', expires_in=4)['token']; time.sleep(5); s.refused('T6 a token expires', 'unauthorized', 'PUT', '/rows/z', {'v': '1'}, tok=brief)
    s.ok('PATCH', s.home, {'tables': 1}); s.until('S13 S14 quotas', 60, lambda: code(s.do('PUT', f'{s.home}/tables/n{nid()}', {'key': 'k', 'columns': ['k']})[1]) == 'storage_full'); s.patch('r3', v='on')

def expiry(s):
    s.replace({'a': 1, 'b': 1}); t0 = now(); s.ok('PUT', '/rows/a?expires_in=4', {'v': '2'}); s.ok('DELETE', '/rows/b?expires_in=4'); s.ok('PUT', '/rows/c?expires_in=4', {'v': '2'}); s.ok('PUT', '/rows/c', {'v': '3'})
    s.until('E1 E2 edits expire', 200, lambda: [r and r['v'] for r in s.rows('ab')] == ['1', '1']); s.holds('E3 nothing expires early', now() - t0 >= 4); s.shows('E4 a later edit cancels it', c='3')

def erasure(s):
    s.replace({'a': 'secret', 'b': 1}); old = s.v; s.ok('DELETE', '/rows/a'); U = '/uploads/' + s.ok('POST', '/uploads?mode=merge')['upload']; s.ok('PUT', U + '/parts/1', csv({'b': 2})); s.ok('POST', '/purge'); s.unwritten('O24 a purge makes no version')
    s.refused('O23 V7 the history has ended', 'version_expired', 'POST', '/restore', {'version': old}); s.refused('O23 V7 the history has ended', 'version_expired', 'GET', f'/export?version={old}')
    s.ok('POST', U + '/commit', {'parts': 1}, id='N6 an open merge outlasts a purge'); s.ok('POST', '/edits', {'edits': [{'op': 'clear', 'key': 'a'}]}); s.shows('O23 nothing brings the row back', a=None, b='2')

def keys_and_text(s):
    if rnd() < .5:
        s.replace({'10.0.0.0/8': 'wide', '10.1.0.0/16': 'narrow', '2001:db8::/32': 'six'}, 'match=cidr'); s.shows('K4 K5 K6 ranges', **{'10.1.2.3': 'narrow', '::ffff:10.2.0.1': 'wide', '2001:db8::1': 'six', 'n/a': None})
        s.ok('DELETE', '/row?key=10.1.2.3/16'); s.shows('K4 K5 ranges', **{'10.1.2.3': 'wide'}); s.refused('K1 the kind of key is fixed', 'conflict', 'POST', '/replace?match=exact', csv({'a': 1}))
    else:
        s.replace({'Straße': '" 007,""x""\n"', 'b': 1}, 'match=ignore_case'); s.shows('K3 F1 W13 letter case and cells', STRASSE=' 007,"x"\n'); s.patch('B', v='=1+1'); s.shows('K7 spelling', 'k', B='b')
        out = s.ok('GET', '/export')['raw']; s.counts('F15 an export uploads back', s.ok('POST', '/replace?dry_run=true', out), changed=0, added=0, removed=0)
        s.holds('F18 I1 exports', s.ok('GET', '/export?spreadsheet=true&where=k:b')['raw'] == b"k,v\nb,'=1+1\n"); s.ok('GET', '/export'); s.holds('I4 304', s.do('GET', '/export', h={'If-None-Match': s.headers['ETag']})[0] == 304)

def deadlines(s):
    s.replace(MANY); key = f'd{nid()}'; st, d, _ = W.C.r(pick(), 'POST', s.T + '/lookup', {'keys': ['r1'], 'min_version': 99}, h={'Almanac-Timeout-Ms': '50'}); s.holds('OV1 R3 a deadline', st in (0, 429, 503), st, d)

def edits_under_merges(s):
    s.replace({'p': 1}); s.patch('p', v='2'); s.merge({'p': 1}); s.counts('MS9 edits stay as they are', s.replace({'p': 2}), kept_merged_rows=1)
    s.counts('MS9 edits stay as they are', s.replace({'p': 3}), clashes=0, settled_edits=0); s.counts('MS9 edits stay as they are', s.replace({'p': 3}, 'overwrite_merges=true'), clashes=1); s.shows('MS9 edits stay as they are', p='2')
    tok = s.token('read')['token']; s.holds('US2 a tenant sees only itself', {u['tenant'] for u in s.ok('GET', '/v1/usage?by=table', tok=tok)['usage']} <= {s.tenant})
    s.holds('R17 U43 listings', [c['action'] for c in s.ok('GET', '/history')['commits']] == ['replace'] * 3 + ['merge', 'edit', 'replace'] and len(s.ok('GET', '/uploads')['uploads']) == 5)

def pages(s):
    s.replace(MANY); d = s.ok('GET', '/rows?limit=30'); rows = d['rows']; s.replace({f'n{i}': 0 for i in range(200)}); s.patch('n1', v='1')
    while d['next_cursor']: d = s.ok('GET', '/rows?limit=70&cursor=' + d['next_cursor']); rows += d['rows']
    s.holds('R14 R15 pages are of one version', sorted((r['k'], r['v']) for r in rows) == sorted((k, str(v)) for k, v in MANY.items()))

STORIES = [edits_under_merges, pages, a_week_of_prices, senders, merges_and_hours, confirmations, reviews, reviews, columns, columns, guards, many_edits, rights, expiry, erasure, keys_and_text, deadlines]
DECK = []
def tell(story=None):
    if not story and not DECK: DECK.extend(random.sample(STORIES, len(STORIES)))
    story = story or DECK.pop()
    try: story(Story())
    except Over: pass

def read_with(n, tok, c=None):
    "A lookup with a tenant's token, over HTTP or on an open connection. Returns whether it was answered, and the error."
    if not c: st, d, _ = W.C.r(n, 'POST', T('t/tiny') + '/lookup', {'keys': ['k200']}, tok=tok, t=3); return st == 200, code(d)
    try: c.send(ch((['LOOKUP', 't/tiny', 0, 'k200'], ['MGET', 't/tiny:k200', 't/s0:k200']))); g = c.read()
    except OSError: c.s.close(); return False, 'closed'
    return (False, g.split()[0].lower()) if isinstance(g, Fault) else (True, '')
def connect(n, tok):
    try: return Resp(n, tok, 3)
    except OSError: return None

def hold_lease(n):
    tok = Story().ok('POST', '/v1/tenants/t/tokens', {'access': 'read'})['token']; c = None
    while not STOP.value:
        c = c if c and c.auth == 'OK' else connect(n, tok); way = ch((None, c if c and c.auth == 'OK' else None)); t0 = now(); answered, why = read_with(n, tok, way)
        rec('leased', n=n, t0=t0, t1=now(), answered=answered, code=why, open=bool(way)); c = None if why == 'closed' else c; time.sleep(.5)

REVOKED = []
def revoke(s):
    serving = W.C.having('serve'); made = s.ok('POST', '/v1/tenants/t/tokens', {'access': 'edit'}); tok = made['token']; open_ = {}
    def use(n):
        if (c := connect(n, tok)) and c.auth == 'OK' and read_with(n, tok, c)[0]: open_[n] = c
    together((use, n) for n in serving); time.sleep(ch((0, 3, 8))); d = s.ok('DELETE', '/v1/tenants/t/tokens/' + made['id'], key=None); REVOKED.append((tok, d['unconfirmed_nodes'], now()))
    def retry(n, revoked, c=None):
        tok, unconfirmed, when = revoked; t0 = now(); answered, _ = read_with(n, tok, c)
        if n not in unconfirmed: fact('TK1 S5 a node that confirmed refuses the token', not answered, n, when, bool(c), unconfirmed)
        elif t0 > when + LEASE + 1: fact('TK2 a lease ends', not answered, n, when, unconfirmed)
    together([(retry, n, REVOKED[-1], c) for n, c in open_.items()] + [(retry, n, r) for n in W.C.nodes for r in (REVOKED[-1], ch(REVOKED[-8:]))])
    st, d, _ = W.C.r(pick(), 'PUT', T('t/tiny') + '/rows/k1', {'f': 'revoked'}, tok=tok, t=3); fact('S4 a revoked token writes nothing', st != 200, st, d)

def quietly(f, *a):
    try: f(*a)
    except Over: pass
def plan(): return [('stories', [(1, tell)] * 5 + [(1, tell, revoke)] * 2 + [(1, quietly, hold_lease, n) for n in W.C.having('serve')])]
