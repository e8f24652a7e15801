"""FOLLOW over a bare socket, and GET T/changes?rows=true at its limit, after an undo and after a restore."""
from rig import *
a = tenant('raw'); t = a + '/t'; replace(t, 'k,v\na,GONE\nb,2\n'); narrow = ok(api('POST', '/v1/tenants/%s/tokens' % a, {'access': 'read', 'tables': ['t']}))['token']
def talk(*commands, tok=None, wait=.7):
    s = socket.create_connection(('127.0.0.1', PORT + 1)); s.settimeout(.1); out = b''; end = time.time() + wait
    for c in [('AUTH', tok or admin()), *[c.split(' ') for c in commands]]: s.sendall(b'*%d\r\n' % len(c) + b''.join(b'$%d\r\n%s\r\n' % (len(x), x.encode()) for x in c))
    while time.time() < end:
        try: out += s.recv(65536)
        except TimeoutError: pass
    s.close(); print([c.replace(a, 'T') for c in commands], '=>', re.sub(rb'[*$]\d+\r\n', b'', out).replace(b'\r\n', b' ').replace(a.encode(), b'T')[4:260])
edit(t, dict(op='delete', key='a'))
for v in ('0', '1', '2', '99', '-1', 'x', '9' * 30): talk(f'FOLLOW {t} {v}')
ok(api('POST', T(t) + '/purge')); time.sleep(.3)
for v in '12': talk(f'FOLLOW {t} {v}')
talk(f'FOLLOW {t} 0', f'UNFOLLOW {t}', 'GET x'); talk(f'FOLLOW {t} 0 MAXBYTES 1'); talk(f'FOLLOW {a}/none 0', 'FOLLOW ../x 0'); replace(a + '/hidden', 'k,v\na,1\n')
talk(f'FOLLOW {a}/* 0', f'FOLLOW {a}/hidden 0', 'FOLLOW other/* 0', tok=narrow)
def changes(after):
    q = 'after=%d' % after; ops = {}; versions = []
    while q:
        p = ok(api('GET', T(t) + '/changes?rows=true&limit=10000&' + q)); q = p['next_cursor'] and 'cursor=' + p['next_cursor']; versions.append(p['version'])
        for c in p['changes']: ops[c['op']] = ops.get(c['op'], 0) + 1
    print(ops, versions)
t = a + '/big'
def file(n, v): return 'k,v\n' + ''.join(f'k{i},{v if i < n else "x"}{i}\n' for i in range(120000))
replace(t, file(0, '')); u = replace(t, file(100000, 'y'))['upload']; changes(1); ok(api('POST', T(t) + '/uploads/' + u + '/undo')); changes(2)
replace(t, file(100001, 'z')); changes(3); replace(t, file(100002, 'z')); ok(api('POST', T(t) + '/restore', {'version': 4})); changes(5)
