// Prototype: AES-256-GCM for one short message under a fresh key, with 512-bit VAES and VPCLMULQDQ.
#include <immintrin.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <dlfcn.h>
#include <stdlib.h>
typedef __m128i X; typedef __m512i Z;
#define POLY _mm_set_epi64x(0xc200000000000000ULL,1)
static inline Z red(Z lo,Z mi,Z hi){Z p=_mm512_broadcast_i32x4(POLY);
 mi=_mm512_ternarylogic_epi64(mi,_mm512_shuffle_epi32(lo,0x4e),_mm512_clmulepi64_epi128(p,lo,0x01),0x96);
 return _mm512_ternarylogic_epi64(hi,_mm512_shuffle_epi32(mi,0x4e),_mm512_clmulepi64_epi128(p,mi,0x01),0x96);}
#define CL _mm512_clmulepi64_epi128
static inline Z mul(Z a,Z b){return red(CL(a,b,0),CL(a,b,1)^CL(a,b,16),CL(a,b,17));}
static inline X fold(Z z){return _mm512_extracti32x4_epi32(z,0)^_mm512_extracti32x4_epi32(z,1)^_mm512_extracti32x4_epi32(z,2)^_mm512_extracti32x4_epi32(z,3);}
static inline X sh(X k){k^=_mm_slli_si128(k,4);return k^_mm_slli_si128(k,8);}
void enc(uint8_t*t,size_t n,const uint8_t*ad,size_t an,const uint8_t*nonce,const uint8_t*key){
 X k[15];k[0]=_mm_loadu_si128((X*)key);k[1]=_mm_loadu_si128((X*)key+1);
 for(int i=1;i<8;i++){k[2*i]=sh(k[2*i-2])^_mm_aesenclast_si128(_mm_shuffle_epi8(k[2*i-1],_mm_set1_epi32(0x0c0f0e0d)),_mm_set1_epi32(1<<(i-1)));
  if(i<7)k[2*i+1]=sh(k[2*i-1])^_mm_aesenclast_si128(_mm_shuffle_epi32(k[2*i],0xff),_mm_setzero_si128());}
 Z sw=_mm512_broadcast_i32x4(_mm_set_epi8(0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15));
 X j0=_mm_insert_epi32(_mm_maskz_loadu_epi8(0xfff,nonce),0x01000000,3),h=k[0],m=j0^k[0];
 for(int i=1;i<14;i++){h=_mm_aesenc_si128(h,k[i]);m=_mm_aesenc_si128(m,k[i]);}
 X s=_mm512_castsi512_si128(sw);h=_mm_shuffle_epi8(_mm_aesenclast_si128(h,k[14]),s);m=_mm_aesenclast_si128(m,k[14]);
 X c=_mm_srai_epi32(_mm_shuffle_epi32(h,0xd3),31);h=_mm_add_epi64(h,h)^(c&_mm_set_epi64x(0xc200000000000001ULL,1));
 uint8_t buf[4096+256]__attribute__((aligned(64)));size_t ab=(an+15)/16,tb=(n+15)/16,tot=ab+tb+1,pad=-tot&15;
 for(int i=0;i<4;i++)((Z*)buf)[i]=_mm512_setzero_si512();uint8_t*p=buf+16*pad;
 for(size_t i=0;i<an;i+=64)_mm512_storeu_si512(p+i,_mm512_maskz_loadu_epi8(_bzhi_u64(-1,an-i>64?64:an-i),ad+i));p+=16*ab;
 Z ctr=_mm512_add_epi32(_mm512_shuffle_epi8(_mm512_broadcast_i32x4(j0),sw),_mm512_set_epi32(0,0,0,4,0,0,0,3,0,0,0,2,0,0,0,1));
 for(size_t i=0;i<n;i+=64){Z b=_mm512_shuffle_epi8(ctr,sw)^_mm512_broadcast_i32x4(k[0]);ctr=_mm512_add_epi32(ctr,_mm512_broadcast_i32x4(_mm_set_epi32(0,0,0,4)));
  for(int r=1;r<14;r++)b=_mm512_aesenc_epi128(b,_mm512_broadcast_i32x4(k[r]));b=_mm512_aesenclast_epi128(b,_mm512_broadcast_i32x4(k[14]));
  __mmask64 q=_bzhi_u64(-1,n-i>64?64:n-i);b=_mm512_maskz_mov_epi8(q,b^_mm512_maskz_loadu_epi8(q,t+i));_mm512_mask_storeu_epi8(t+i,q,b);_mm512_storeu_si512(p+i,b);}
 _mm_storeu_si128((X*)(p+16*tb),_mm_set_epi64x(__builtin_bswap64(n*8),__builtin_bswap64(an*8)));
 Z h1=_mm512_broadcast_i32x4(h),h2=mul(h1,h1),h43=mul(h2,_mm512_mask_blend_epi64(0x0c,h2,h1));
 Z P[4];P[3]=_mm512_mask_blend_epi64(0xf0,h43,_mm512_mask_blend_epi64(0xc0,h2,h1));Z h4=_mm512_shuffle_i64x2(h43,h43,0);
 P[2]=mul(P[3],h4);Z h8=_mm512_shuffle_i64x2(P[2],P[2],0);P[1]=mul(P[3],h8);P[0]=mul(P[2],h8);
 X acc=_mm_setzero_si128();
 for(size_t g=0;g<tot+pad;g+=16){Z lo={0},mi={0},hi={0};for(int i=0;i<4;i++){Z d=_mm512_shuffle_epi8(((Z*)buf)[g/4+i],sw);if(!i)d^=_mm512_zextsi128_si512(acc);lo^=CL(d,P[i],0);mi^=CL(d,P[i],1)^CL(d,P[i],16);hi^=CL(d,P[i],17);}acc=fold(red(lo,mi,hi));}
 _mm_storeu_si128((X*)(t+n),_mm_shuffle_epi8(acc,s)^m);}
double now(){struct timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1e9+t.tv_nsec;}
int main(){void*l=dlopen("./libsodium.so",2);((int(*)())dlsym(l,"sodium_init"))();
 int(*so)(void*,void*,void*,long,void*,long,void*,void*,void*)=dlsym(l,"crypto_aead_aes256gcm_encrypt");
 static uint8_t r[70000],a[999],b[999];for(int i=0;i<70000;i++)r[i]=rand();int bad=0;
 for(int i=0;i<1000;i++){int n=1+rand()%400,an=rand()%600;memcpy(a,r+i,n);memcpy(b,a,n);enc(a,n,r+9,an,r+i+5,r+32*i);so(b,0,b,n,r+9,an,0,r+i+5,r+32*i);bad+=!!memcmp(a,b,n+16);}
 double x=1e9,y=1e9;int N[1024],A[1024];for(int i=0;i<1024;i++)N[i]=40+rand()%200,A[i]=250+rand()%250;
 for(int q=0;q<30;q++){double t=now();for(int i=0;i<100000;i++){enc(a,N[i&1023],r,A[i&1023],r,r+32*(i&1023));_mm_lfence();}double u=now();for(int i=0;i<100000;i++){so(b,0,b,N[i&1023],r,A[i&1023],0,r,r+32*(i&1023));_mm_lfence();}double v=now();if(u-t<x*1e5)x=(u-t)/1e5;if(v-u<y*1e5)y=(v-u)/1e5;}
 printf("mismatches %d own %.0f ns sodium %.0f ns\n",bad,x,y);}
