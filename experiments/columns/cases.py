"""cases.py NAME...: fixed cases. Each prints what the cluster answered, to be read against the contract."""
import sys, subprocess, random
from api import *
def show(label, *args, **options):
    status, reply = rq(*args, **options)
    if isinstance(reply, dict): reply = {k: v for k, v in reply.items() if v not in (0, False, [], None) and k not in ('skipped_lines', 'key', 'match')}
    print(f'  {label}: {status} {reply!r}'[:430], flush=True); return reply
def export(T, label='export'): return show(label, 'GET', T + '/export')
def make(name, body='id,a,secret\n1,a1,S1\n2,a2,S2\n3,a3,S3\n'):
    T = '/tables/' + name; ok('POST', T + '/replace', body); return T
def change(T, **body): return show(f'columns {body}', 'POST', T + '/columns', body).get('upload')
def undo(T, upload, **options): return show('undo', 'POST', T + f'/uploads/{upload}/undo', '', **options)
def token(access, **more): return ok('POST', '/tokens', {'access': access, **more})
def leaks():
    T = make('leaks'); ok('PATCH', T + '/rows/1', {'secret': 'SE1'}); ok('PUT', T + '/rows/9', {'a': 'x', 'secret': 'SE9'})
    ok('POST', T + '/merge', 'id,a,secret\n4,a4,SM4\n')
    up = ok('POST', T + '/replace', 'id,a,secret\n1,a1,SN1\n2,a2,SN2\n3,a3,S3\n')['upload']
    dry = ok('POST', T + '/replace?dry_run=true', 'id,a,secret\n1,a1,SD1\n2,a2,SD2\n3,a3,S3\n')['upload']
    rev = ok('POST', T + '/replace?review=true', 'id,a,secret\n1,a1,SR1\n2,a2,SR2\n3,a3,S3\n')['upload']
    change(T, remove=['secret']); v = ok('GET', T)['version']; ok('PATCH', T + '/rows/2', {'a': 'z'})
    def probe():
        for p in ['', '/edits', '/edits?clashes=true', '/rows', '/rows/1', '/export?contains=S', '/export?where=secret:S3', '/export?columns=secret', f'/changes?after={v}', f'/changes?after={v}&rows=true', '/changes?after=1&rows=true', '/history', '/uploads', f'/uploads/{up}', f'/uploads/{up}/edits', f'/uploads/{dry}', f'/uploads/{rev}', f'/uploads/{rev}/edits', f'/uploads/{rev}/export', f'/uploads/{rev}/export?contains=SR', '/export?version=3']:
            s, d = rq('GET', T + p, raw=True); import re; print('  ', p, s, set(re.findall(rb'S[ENMDR]?\d\b', d)), d[:150] if 'contains' in p or 'edits' in p else '')
        show('edits lookup', 'POST', T + '/edits/lookup', {'keys': ['1', '9']})
    probe(); show('purge', 'POST', T + '/purge', ''); probe(); change(T, add=['secret']); export(T)
def rights():
    T = make('rights'); edit, read, write, other = (token(*a, **k)['token'] for a, k in [(['edit'], {}), (['read'], {}), (['write'], {}), (['write'], {'tables': ['x']})])
    for n, t in [('edit', edit), ('read', read), ('other', other)]: show('columns ' + n, 'POST', T + '/columns', {'remove': ['secret']}, token=t)
    undo(T, u := change(T, remove=['secret']), token=edit); undo(T, u, token=write)
    ok('PATCH', T, {'max_changed_percent': 40}); F = 'id,a,secret\n1,b,S1\n2,b,S2\n3,b,S3\n'
    show('large', 'POST', T + '/replace', F, token=edit); show('allow', 'POST', T + '/replace?allow_large_change=true', F, token=edit)
    show('rename hides', 'POST', T + '/replace?rename=a:z', F.replace(',a,', ',z,'), token=edit)
    show('schema hides', 'POST', T + '/replace?allow_schema_change=true', F.replace(',a,', ',z,'), token=edit); export(T)
    U = T + '/uploads/' + show('review', 'POST', T + '/replace?review=true', F, token=edit)['upload']
    for n, t in [('edit', edit), ('read', read), ('other', other)]:
        show('approve ' + n, 'POST', U + '/approve', '', token=t); show('commit ' + n, 'POST', U + '/commit', {'parts': 1}, token=t); show('export ' + n, 'GET', U + '/export', token=t)
    show('part', 'PUT', U + '/parts/1', 'id,a,secret\n7,7,7\n', token=edit); show('abort read', 'DELETE', U, token=read)
    show('approve', 'POST', U + '/approve', '', token=write, key='k'); show('again', 'POST', U + '/approve', '', token=write, key='k'); show('again2', 'POST', U + '/approve', '', token=write); export(T)
    job = token('edit'); U = T + '/uploads/' + ok('POST', T + '/replace?review=true', F.replace('b', 'c'), token=job['token'])['upload']
    ok('DELETE', '/tokens/' + job['id']); show('revoked', 'POST', U + '/approve', '')
def rules():
    T = make('rules', 'id,n,m\n1,1,x\n2,2,y\n'); ok('PATCH', T, {'rules': {'n': {'type': 'integer', 'required': True}}})
    ok('PUT', T + '/rows/1?expires_in=4', {'n': '7', 'm': 'temp'}); ok('PUT', T + '/rows/5?expires_in=4', {'n': '7', 'm': 'temp'}); ok('PUT', T + '/rows/6?expires_in=900', {'n': '8', 'm': 'long'})
    U = T + '/uploads/' + ok('POST', T + '/replace?review=true', 'id,n,m\n1,10,x\n2,20,y\n')['upload']
    change(T, rename={'n': 'm', 'm': 'n'}); show('bad', 'PATCH', T + '/rows/2', {'m': 'q'}); show('good', 'PATCH', T + '/rows/2', {'n': 'q'})
    u = change(T, remove=['m']); show('put', 'PUT', T + '/rows/3', {'n': 'w'}); time.sleep(12); export(T); undo(T, u); export(T); show('edits', 'GET', T + '/edits'); show('bad', 'PATCH', T + '/rows/2', {'m': 'q'})
    show('preview', 'GET', U + '/export'); ok('PATCH', T, {'rules': {'m': {'type': 'integer', 'max': 15}}}); show('preview', 'GET', U + '/export'); show('approve under a new rule', 'POST', U + '/approve', ''); export(T)
def inputs():
    T = make('inputs')
    for b in [{}, {'remove': ['id']}, {'remove': ['a', 'a']}, {'remove': ['A']}, {'rename': {'secret': 'ID'}}, {'rename': {'secret': ''}}, {'rename': {'secret': 'x'}, 'remove': ['secret']}, {'rename': {'secret': 'secret'}}, {'rename': {'secret': 'Secret'}}, {'rename': {'id': None}}, {'add': ['x', 'X']}, {'add': [' p ']}, {'add': ['a\nb', '@version', 'q"']}, {'add': ['y' * 5000]}, {'add': [f'c{i}' for i in range(500)]}, {'rename': {'id': '\ufeffid'}}]: change(T, **b)
    e = export(T); show('back', 'POST', T + '/replace', e)
    T = make('onlykey'); u = change(T, remove=['a', 'secret']); export(T); ok('PUT', T + '/rows/1', {}); ok('PUT', T + '/rows/4', {}); ok('POST', T + '/merge', 'id\n2\n5\n'); undo(T, u); export(T)
def keylast():
    T = '/tables/keylast'; ok('POST', T + '/replace?key=k2&key=k1&skip_lines=0', 'a,k1,b,k2\na1,1,b1,2\nc,3,d,4\n'); ok('PATCH', T + '/rows/2,1', {'b': 'B'}); u = change(T, remove=['a'], rename={'k1': 'k2', 'k2': 'k1'})
    ok('PUT', T + '/rows/6,5', {'b': 'n'}); show('get', 'GET', T + '/rows/2,1'); e = export(T); ok('POST', T + '/merge', 'k2,b,k1\n7,m,8\n'); show('get', 'GET', T + '/rows/8,7'); undo(T, u); export(T)
    change(T, remove=['a']); ok('POST', T + '/purge', ''); export(T); show('replace', 'POST', T + '/replace', 'k1,b,k2\n1,b1,2\n3,dd,4\n'); export(T); show('get', 'GET', T + '/rows/4,3')
def percent():
    n = 100000; row = lambda k, v='v': f'k{k},{v}{k * 7919},w{k},zzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzz{k}\n'
    T = make('percent', 'id,a,b,c\n' + ''.join(map(row, range(n)))); ok('PATCH', T, {'max_changed_percent': 5})
    def send(label, changed, head='id,a,b,c', v='u', q=''):
        s, r = rq('POST', T + '/replace' + q, head + '\n' + ''.join(row(k, v if k < changed else 'v') for k in range(n))); print('  ', label, changed, s, str(r.get('error', ''))[:150])
        if s == 200 and not r.get('repeat'): ok('POST', T + f"/uploads/{r['upload']}/undo", '')
    send('409', 5001); send('200', 5000); change(T, rename={'a': 'b', 'b': 'a'}); send('409', 0); send('200', 5000, 'id,b,a,c'); send('409', 5001, 'id,b,a,c')
    change(T, remove=['b'], add=['b']); send('409: b was empty', 0, 'id,b,a,c')
    row = lambda k, v='v': f'k{k},w{k}{v[1:]},zzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzz{k}\n'
    change(T, remove=['b']); send('409', 5001, 'id,a,c', 'uu'); send('200', 5000, 'id,a,c', 'uu')
def stale():
    """Writes that were prepared before a swap."""
    T = make('stale'); head = lambda p: urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{os.environ['PORT']}/v1/tenants/acme{T}{p}", headers={'Authorization': 'Bearer ' + admin()})).headers['ETag']
    tags = [head('/rows/1?min_version=1'), head('/export')]; cursor = ok('GET', T + '/rows?limit=1')['next_cursor']; change(T, rename={'a': 'secret', 'secret': 'a'}); print('  ', tags, head('/rows/1?min_version=2'), head('/export'))
    show('page', 'GET', T + '/rows?limit=1&cursor=' + cursor); show('changes', 'GET', T + '/changes?after=1&rows=true')
    show('unchanged_since', 'POST', T + '/edits', {'edits': [{'op': 'patch', 'key': '1', 'row': {'a': 'x'}, 'unchanged_since': 1}]})
    F = 'id,a,secret\n1,a1,S1\n2,a22,S2\n3,a3,S3\n'
    for q in ['replace?base=1&dry_run=true', 'replace?base=1&on_conflict=rebase&dry_run=true', 'merge?base=1&dry_run=true', 'replace?base=1&as_edits=true']: show(q, 'POST', T + '/' + q, F)
    export(T); show('base', 'POST', T + '/replace?base=1&on_conflict=rebase', F); export(T)
def undos():
    T = make('undos'); up = ok('POST', T + '/replace', 'id,a,secret\n1,b1,T1\n2,b2,T2\n4,b4,T4\n')['upload']; ok('PATCH', T + '/rows/4', {'secret': 'E4'})
    m = ok('POST', T + '/merge', 'id,a,secret\n2,m2,M2\n')['upload']; u = change(T, remove=['secret'], add=['secret']); ok('PATCH', T + '/rows/1', {'secret': 'N1'})
    undo(T, m); export(T); undo(T, u); export(T); undo(T, up); export(T)
    T = make('undos2'); u = change(T, remove=['secret']); m = ok('POST', T + '/merge', 'id,a\n2,m2\n')['upload']; undo(T, u); export(T); undo(T, m); export(T)
    T = make('undos3'); m = ok('POST', T + '/merge', 'id,a,secret\n2,m2,M2\n')['upload']; ok('PATCH', T + '/rows/1', {'secret': 'E1'}); u = change(T, remove=['secret'])
    up = ok('POST', T + '/replace', 'id,a\n1,b1\n2,b2\n3,b3\n')['upload']; undo(T, up); export(T); undo(T, u); show('restore', 'POST', T + '/restore', {'version': 3}); export(T)
    ok('POST', T + '/replace', 'id,a,secret\n1,c1,U1\n2,c2,U2\n3,c3,U3\n'); export(T)
    T = make('undos4'); ok('PATCH', T + '/rows/1', {'a': 'E1'}); R = T + '/uploads/' + ok('POST', T + '/replace?review=true&allow_schema_change=true&rename=a:z', 'id,z,n\n1,z1,n1\n2,z2,n2\n')['upload']
    change(T, rename={'a': 'q'}, add=['w']); ok('PATCH', T + '/rows/2', {'q': 'Q2', 'w': 'W2'}); show('preview', 'GET', R + '/export'); ok('PATCH', T + '/rows/2', {'secret': 'keep'}); show('preview', 'GET', R + '/export'); show('lookup', 'POST', R + '/lookup', {'keys': ['1']}); show('approve', 'POST', R + '/approve', ''); export(T)
    T = make('undos5'); u = change(T, remove=['secret']); R = T + '/uploads/' + ok('POST', T + '/replace?review=true', 'id,a\n1,b1\n2,b2\n3,b3\n')['upload']; undo(T, u); ok('PATCH', T + '/rows/1', {'secret': 'E1'}); show('approve', 'POST', R + '/approve', ''); export(T)
def ranges():
    T = '/tables/ranges'; F = 'start,end,country,x\n10.0.0.0,10.0.0.255,DE,x1\n10.0.1.0,10.0.1.127,FR,x2\n'; ok('POST', T + '/replace?match=cidr&range_end=end', F); export(T)
    change(T, rename={'start': 'net'}); show('nightly', 'POST', T + '/replace', F.replace('start', 'net')); export(T); show('get', 'GET', T + '/rows/10.0.1.9')
rq('PUT', '', '')
for name in sys.argv[1:]:
    print(name)
    try: globals()[name]()
    except (AssertionError, KeyError) as e: print('FAILED', repr(e))
